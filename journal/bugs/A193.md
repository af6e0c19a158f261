# A193: after `recover`, a damaged raise still stops the replicas that went back a release

**Status:** fixed

**How it showed.** In the review of [A189](A189.md). The only copy of a refused raise was damaged. The plan dropped it, and the replicas that had gone back refused to start.

**Cause.** A disk passed on the level that it required unless the plan dropped an intact raise from it.

**Fix.** A disk whose log is cut passes on only the level in force to a disk with an intact superblock, which already requires the level of all that it holds.
A disk with no such superblock may hold anything, so it still gets the higher level. Start it once with the newer release.

**The rest** went with [the single planner](../one-planner.md), which reads the level from the kept log and takes none from other disks.

**Test.** `replicas_that_went_back_start_after_a_recovery_that_drops_a_damaged_raise` (deleted in 5f67beb5), `a_replica_that_went_back_and_lost_its_superblock_starts_after_a_recovery` (deleted in 5f67beb5)

**Cost.** None.
