# A193: after `recover`, a damaged raise still stops the replicas that went back a release

**Status:** open, partly fixed

**How it showed.** In the review of [A189](A189.md). The only copy of a refused raise was damaged. The plan dropped it, and the replicas that had gone back refused to start.

**Cause.** A disk passed on the level that it required unless the plan dropped an intact raise from it.

**Fix.** A disk whose log is cut passes on only the level in force to a disk with an intact superblock, which already requires the level of all that it holds.
A disk with no such superblock may hold anything, so it still gets the higher level. Start it once with the newer release.

**What remains.** That breaks the promise that any replica can go back until the level is raised. Nothing is lost.
The lower level was not tried for such a disk: the cut log's disk may only have been late to apply a real raise, and nothing else would keep an older release off the other's newer files.

**Test.** `replicas_that_went_back_start_after_a_recovery_that_drops_a_damaged_raise`, `known_bug_a193_a_replica_that_went_back_and_lost_its_superblock_starts_after_a_recovery`

**Cost.** None.

**Review.** The remainder now has an expected failure, and its remedy has a test: `a_disk_that_a_dropped_raise_has_marked_can_go_back_once_the_newer_release_has_run_on_it`
