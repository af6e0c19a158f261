# late-lineage-note: a replica with a healthy disk never catches up

**Status:** fixed

**Found by** seed 7717356000384 at b6526551.

**How it showed.** After a stall of its disk and three view changes, a replica appended nothing for the rest of the run. Its status said to replace the disk.

**Cause.** A cycle of three waits. Accepted blocks waited for the lineage note. The note was written only once the log was anchored in the present view. Anchoring needed one more batch, and none was pulled while so many blocks were unwritten.

**Fix.** Names that an earlier view has added are written whether or not the log is anchored.

**Test.** `rule_19_a_backup_whose_note_is_late_for_two_cold_starts_still_catches_up`. The seed passes on b6526551 with the fix.

**Cost.** None.
