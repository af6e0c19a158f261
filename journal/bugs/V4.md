# V4: a pruned proposal cannot be approved while the archive is down

**Status:** open

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** With a short `--keep` and the stores down, banks could pay, but `Approve` of an open proposal got `UNAVAILABLE`. Nothing was lost.

**Cause.** An approval rebuilds its request from the proposal's entries, and pruning ignores open proposals.

**Why it is open.** No fix has been tried, for lack of time. Pruning could stop at the oldest open proposal.

**Test.** `known_bug_v4_a_pruned_proposal_is_approved_while_the_archive_is_down`
