# W224: the simulator confuses two superblocks with one sequence number

**Status:** fixed

**Found by** the simulator, with seed 1000000004013528 and five replicas.

**How it showed.** The run failed with "replica 5 has no spare of a superblock that cannot rely on end marks", just after that standby became a voter.

**Cause.** A mistake in the simulator. The flush of superblock 129, which promised no end marks, failed. The replica took its seat and read its disk again, in the same process.
It wrote a new 129 that did promise marks, to the spare file too, so 130 needed no spare. `WriteOrder` knew a version by its number alone, and judged 130 by the first 129.

**Fix.** A superblock that says otherwise about end marks is a new version, whatever its number. It needs a spare of its own.

**Test.** `a_new_voter_may_reuse_the_number_of_a_superblock_that_it_failed_to_write`

**Cost.** None. Only the simulator changed.
