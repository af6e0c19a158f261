# K12: retired machines form a second cluster

**Status:** fixed, with TLS

**Found by** an independent test of the known losses on real processes, by a model.

**How it showed.** Four removed members booted on snapshots of their volumes, with no archive. They and their successors both paid.

**Cause.** Only their data disks knew that they had been retired.

**Fix.** Each machine keeps a [watermark](../watermarks.md) off its data disk, and no cold start chooses a log that lacks one. Standbys and retired members write theirs too, and once more as they exit.

**Test.** `machines_that_boot_on_their_old_volumes_wait_until_they_have_the_new_ones`

**Cost.** See [the design](../watermarks.md#cost).

**What is left.** Without a founding file, or if the whole machines were put back, nothing shows that the disks are old. Erase a retired machine.
