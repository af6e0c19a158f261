# W181: a restore onto a backup that is epochs behind relies on the original

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** `restore --salvage` was given backups of both stores from two epochs earlier. It added none of the history that they lacked, and said that its check had finished. Erasing the originals, as the runbook allowed, lost two thirds of the entries. A second machine that had only the backups could not carry out the plan.

**Cause.** If no store of `--archive` had the epoch marker of the plan's base, the plan recorded the originals too. [W153](W153.md)'s fix counted on every recorded store.

**Fix.** A store that only a disk names never counts as holding the history, so the restore copies it into those of `--archive`. The plan then has no reason to record the originals, and no longer looks for the marker. `recover` is different: it records every store that it reads, and the cluster waits for them.

**Test.** `a_restore_onto_a_backup_that_is_epochs_behind_needs_the_original_no_more`

**Cost.** The restore uploads all that the backup lacks before the replicas can start. This was not timed.
