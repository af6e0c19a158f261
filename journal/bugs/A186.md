# A186: `recover` gives up its own cluster's archived payments if it is run again on snapshots

**Status:** fixed

**How it showed.** In the review of [A124](A124.md). The stopped disks were copied before a recovery. The recovered cluster archived a payment and lost its disks.
A recovery from the copies passed its check against the store, and claimed a proof.

**Cause.** The same disks give the same plan, and so the same incarnation. That one was never compared, so that a disk could be given its plan late.

**Fix.** The plan is refused if its own incarnation has archived a block of its own, unless the disks on this machine have installed one of its views.

**Test.** `a_plan_is_refused_for_snapshots_of_its_disks_once_its_cluster_has_archived_a_payment` (deleted in 6033abcc)

**Cost.** A disk that is given its plan after the cluster has archived a payment needs `--no-archive`. The refusal says so.

**Review.** One disk that had run switched the check off for the snapshots beside it: [A192](A192.md). With real processes, a repeated command and a late disk both work:
`a_plan_that_was_cut_short_is_finished_after_its_cluster_has_archived_a_payment`
