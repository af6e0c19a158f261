# S397: a cold start of five waits for good beside one renamed replica

**Status:** fixed

**Found by** seed 1645992370000045 of five replicas on ab0a1ee8.

**How it showed.** One replica had a new peer name. Four were in the view, and their status said that most had other names, and advised a recovery.

**Cause.** A start needs three voters whose names are unchanged. The replicas had caught up in an earlier view of that start, so the next one formed with only three voters, and the renamed one was among them. Nothing ended that view.

**Fix.** The primary gives way after six seconds, if enough replicas in touch have kept their names. Counting those that joined later was rejected, because their logs had no say in the view's, which snapshots could then have chosen.

**Cost.** The next view may have the same voters, and wait another six seconds.

**Test.** `a_cold_start_of_five_holds_another_election_if_its_few_voters_include_a_renamed_one`
