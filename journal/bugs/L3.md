# L3: reads stop under a primary that has a gap and a full disk

**Status:** fixed

**Found by** an independent test of consensus and reads, by a model. Seed 7717326000263 at b6526551 is the same bug, with a primary that had only vouched.

**How it showed.** A full replica with a gap won a cold start. Every read timed out, and the view never ended.

**Cause.** Only a primary that has applied the starting log clears a cold start. This one had no room to fetch that log. Full disks made every backup unfit, so it saw nobody to resign for.

**Fix.** The primary of a view that is not cleared resigns if its disk is full, its state machine has stopped, and a backup has applied more. Such a replica also campaigns last when full disks make all unfit.
A view that is cleared is left alone, since its backups answer reads.

**Test.** `reads_go_on_if_a_full_replica_with_a_gap_wins_a_cold_start`. The seed passes on b6526551 with that resignation added.

**Cost.** One more view change, if such a replica still wins.
