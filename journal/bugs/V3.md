# V3: `recover` leaves the only intact copy on a salvaged disk

**Status:** fixed

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The last voter's disk had a bad sector before its checkpoint, and a standby was salvaged. The plan kept everything. The runbook then emptied the standby, and an acknowledged payment had no copy.

**Cause.** A recovery wrote only the log after the checkpoint, since the replicas repair older history from each other. No replica reads a salvaged disk.

**Fix.** If a plan read a disk that it does not take over, each holder's history and tables are checked and mended before its superblock is written. Archived epochs are checked against the archive, as after a restore. With an archive, the first machine to confirm must have a holder, since the others need not be given the salvaged disks.

**Test.** `a_recovery_copies_the_history_that_only_a_salvaged_disk_has`.

**Cost.** A recovery with `--salvage` reads each holder's whole history before the replicas can start. One without it is as quick as before.
