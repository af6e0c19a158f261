# S431: a restore's check of the history could not be resumed once its cluster ran

**Status:** fixed

**Found by** an independent test of the runbooks on real processes, by a model.

**How it showed.** The check that copies damaged history from the salvaged disks was interrupted, and the new cluster was started, as the runbook allows. Running the check again was refused with "the old cluster has probably run since, so stop it".
The only cluster was the healthy new one, and the history stayed unsaved.

**Cause.** A salvaged directory names its machine's watermark by path. That file now held the new cluster's head, which the plan neither kept nor listed.

**Fix.** A restore that reads its sources again passes over a watermark of its own incarnation, as it does that incarnation's objects. A recovery in place does not, since there the disk itself would be an old one.

**Test.** `a_restores_check_of_the_history_can_be_resumed_once_its_cluster_has_paid`
