# K1: two old disks start before the holders

**Status:** fixed, with TLS

**Found by** an independent test of the known losses on real processes, by a model.

**How it showed.** One site and the store were down for 20 payments. After a power cut, a second site came back on snapshots, and started with the first. The 20 were lost.

**Cause.** Four disks agreed, and nothing else remembered more.

**Fix.** Each machine keeps a [watermark](../watermarks.md) off its data disk, and no cold start chooses a log that lacks one. The wait ends when a holder starts.

**Test.** `old_disks_that_start_before_the_holders_wait_for_them`

**Cost.** See [the design](../watermarks.md#cost).

**What is left.** Without a founding file, or if the whole machines were put back, nothing shows that the disks are old.
