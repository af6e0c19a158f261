# W262: the simulator wants a spare of a superblock whose write was given up

**Status:** fixed

**Found by** a run of fresh seeds, by a model.

**How it showed.** Seed 1000000004020292 of six replicas failed with "replica 8 has no spare of a superblock that cannot rely on end marks".

**Cause.** A mistake in the simulator, of the same kind as [W224](W224.md). A standby's write of a superblock failed before it reached the spare file. The standby then took a seat, and read its disk again, as a start does.
Its next superblock went to the spare file first, as it must. `WriteOrder` forgot a failed write at a restart, but not when the same process read its disk again.

**Fix.** `WriteOrder` treats the two alike, so the next superblock must have a spare. That replaces the special case for W224.

**Test.** `a_new_voter_may_give_up_a_superblock_that_failed_to_reach_the_spare_file` runs the seed.

**Cost.** None. Only the simulator changed.
