# V22: a restore to a position says that current disks are old

**Status:** fixed

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** With every current disk, and a target before the last checkpoint, the plan warned that a disk "is old or a copy's".

**Cause.** Watermarks were compared with the part of the log that the plan had read, which stops soon after the target.

**Fix.** A watermark is sought by its hash in the whole chosen log, and then in its own disk's log. The second keeps `--branch` and holes from causing the same false warning.

**Test.** `a_restore_to_before_a_checkpoint_does_not_take_a_current_disk_for_old`.

**Cost.** The plan reads the log back to the oldest watermark again, or to the last checkpoint.
