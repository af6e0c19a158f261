# A186: `recover` gives up its own cluster's archived payments if it is run again on snapshots

**Status:** fixed

**How it showed.** In the review of [A124](A124.md). The stopped disks were copied before a recovery. The recovered cluster archived a payment and lost its disks.
A recovery from the copies passed its check against the store, and claimed a proof.

**Cause.** The same disks give the same plan, and so the same incarnation. That one was never compared, so that a disk could be given its plan late.

**Fix.** The plan is refused if its own incarnation has archived a block of its own, unless a disk on this machine has installed one of its views.

**Test.** `a_plan_is_refused_for_snapshots_of_its_disks_once_its_cluster_has_archived_a_payment`

**Cost.** A disk that is given its plan after the cluster has archived a payment needs `--no-archive`. The refusal says so.
