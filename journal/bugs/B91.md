# B91: one lost object makes a restore keep a copy's log, with no warning

**Status:** fixed

**How it showed.** Found in review, by losing or damaging each object of a store in turn. The store held the real log and a copy's longer one. Without an intact
`-forked` object, a restore kept the copy's, and `archive verify` passed. The previous release writes no such object.

**Cause.** A plan began at the newest checkpoint, which was the copy's. Only that record told it to look further back, and a damaged one counted as none.

**Fix.** A damaged record counts as a fork at block 0. Without a record, a plan compares the keys of the log before the newest checkpoint with that
checkpoint's hashes, and reads any object that does not match. So does `archive verify`.

**Test.** `two_logs_in_one_store_are_found_without_a_record_of_the_fork`

**Cost.** With a damaged record, a restore replays the whole log. The search first covered only 4 GiB; [B102](B102.md) has the cost of the whole.

**Review.** It missed the fork under an earlier incarnation ([B99](B99.md)), before an early target ([B100](B100.md)), and in most of a standard epoch (B102).
On real processes, the runbook's empty record led to the real log and the right balance.
