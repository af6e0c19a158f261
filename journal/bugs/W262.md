# W262: the simulator wants a spare of a superblock whose write was given up

**Status:** fixed

**Found by** a run of fresh seeds, by a model.

**How it showed.** Seed 1000000004020292 of six replicas failed with "replica 8 has no spare of a superblock that cannot rely on end marks".

**Cause.** A mistake in the simulator, of the same kind as [W224](W224.md). A standby's write of a superblock failed before it reached the spare file. The standby then took a seat, and read its disk again, as a start does.
Its next superblock went to the spare file first, as it must. `WriteOrder` forgot a failed write at a restart, but not when the same process read its disk again.

**Fix.** `WriteOrder` treats the two alike, so the next superblock must have a spare. That replaces the special case for W224.

That also excused a missing spare when no write had failed. So each job that writes a superblock must now leave it with its spare, unless the disk returned an error during that job.

**Test.** `a_superblock_whose_write_failed_may_be_given_up_once_the_disk_is_read_again` and `a_job_that_did_not_fail_must_have_written_the_spare`. `a_new_voter_may_give_up_a_superblock_that_failed_to_reach_the_spare_file` runs the seed.

**Cost.** None. Only the simulator changed.
