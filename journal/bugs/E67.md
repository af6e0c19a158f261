# E67: `mendlog scrub` passes an empty replica that has no view to rebuild from

**Status:** fixed

**How it showed.** Four replicas of six were up, one of them on a blank disk. Its scrub checked six blocks, and exited with 0.

**Cause.** [E61](E61.md) looks for blocks that a replica knows it lacks, and an empty one learns that only from a view.

**Fix.** The command also fails for a recovering replica that has no entry.

**Test.** `a_scrub_does_not_pass_an_empty_replica_that_has_no_view_to_rebuild_from`

**Cost.** It also fails for a ledger with no entries, until the replica has rejoined.

**Review.** Read, and its test was run. Nothing was found.
