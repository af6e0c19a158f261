# T2: `scrub` reports a repair that the disk dropped

**Status:** fixed

**Found by** an independent test of the running cluster, by a model.

**How it showed.** A disk dropped the write that repaired a block. `scrub` reported one block repaired and exited with 0, and `verify` then found the same damage.

**Cause.** A repair counted as done once its flush had returned. So did the repair of a superblock's slot.

**Fix.** Both are read back first, and written again after a pause if they are still wrong.

**Test.** `a_scrub_does_not_end_on_a_repair_that_the_disk_has_dropped`

**Cost.** One more read of each block that is repaired or fetched in a rebuild. Nothing on the payment's path.
