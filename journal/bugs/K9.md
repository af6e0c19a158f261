# K9: a store's backup vouches for old disks

**Status:** fixed, with TLS

**Found by** an independent test of the known losses on real processes, by a model.

**How it showed.** Snapshots of the disks were started with the URL of a backup of their store. They served an old balance, with no waiver.

**Cause.** A backup has its store's ID, and agreed with the snapshots.

**Fix.** Each machine keeps a [watermark](../watermarks.md) off its data disk, and no cold start chooses a log that lacks one.

**Test.** `machines_that_boot_on_their_old_volumes_wait_until_they_have_the_new_ones`, which has no store, since the fix asks none.

**Cost.** See [the design](../watermarks.md#cost).

**What is left.** Without a founding file, or if the whole machines were put back, nothing shows that the disks are old.
