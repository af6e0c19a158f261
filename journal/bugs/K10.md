# K10: an unmounted store passes for a new one

**Status:** fixed, but for a cluster of one, or of `mendlog dev`, that has no current watermark

**Found by** an independent test of the known losses on real processes, by a model.

**How it showed.** Snapshots from before the archive was added started while the store was not mounted, and served an old balance.

**Cause.** Their log recorded no store, so an empty directory counted as a new one.

**Fix.** Each machine keeps a [watermark](../watermarks.md) off its data disk, and no cold start chooses a log that lacks one.

**Test.** `machines_that_boot_on_their_old_volumes_wait_until_they_have_the_new_ones`, which has no store, since the fix asks none.

**Cost.** See [the design](../watermarks.md#cost).

**Second fix.** The watermark shows nothing without a founding file, or if the whole machines were put back. So a cold start of two or more replicas now waits for an empty store if the log has entries and records no store.
That is the wait which already followed a plan that cleared the records, and `mendlog anchor drop` ends it. A wait had been rejected because it would stop those who add an archive, but the manual has them do a rolling restart, which is no cold start.

**Test.** `disks_from_before_the_archive_do_not_take_its_bare_mount_point_for_a_new_store`. Three older tests added a first store by a start of the whole cluster, and now give the operator's word.

**Cost.** A cluster that is stopped in order to add its first store needs one command for each store. So does one that loses power before it has recorded its first store.

**What is left.** A cluster of one has no other way to add an archive than a cold start, so [it cannot tell the two apart](../what-stays.md#two-histories). Nor has [`mendlog dev`](S801.md).
