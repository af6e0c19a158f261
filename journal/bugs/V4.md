# V4: a pruned proposal cannot be approved while the archive is down

**Status:** open

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** With a short `--keep` and the stores down, banks could pay, but `Approve` of an open proposal got `UNAVAILABLE`. Nothing was lost.

**Cause.** An approval rebuilds its request from the proposal's entries, and pruning ignores open proposals.

**Why it is open.** Pruning for age could stop at the oldest open proposal, but the default `--keep` of 24 hours does that already. Pruning for room must not, or one proposal could fill the disks.
What would close it is to keep the proposal's operations in the state, which changes the snapshot.

**Test.** `known_bug_v4_a_pruned_proposal_is_approved_while_the_archive_is_down`
