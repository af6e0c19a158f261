# B31: replaced disks that are recovered twice without the archive are not stopped

**Status:** fixed

**How it showed.** Found while fixing B2. Disks that never saw a restore are recovered without a proof and without the
archive. That cluster runs, never reaches the store, and is recovered again. It then reaches the store, and goes on beside
the restored cluster.

**Cause.** A recovery without a proof logs a `Restored` entry, and the ledger's state did not say which such entries are a
recovery's. A replica could tell only for its own incarnation, from its view number.

**Fix.** A recovery's incarnation number says that it is one ([A40](A40.md)), and the lineage passes over all such
entries. At first a bit in the entry said so, from level 3. Taking the newest ancestor that the store lists was
rejected: one lost origin object would then stop a rightly restored cluster for good.

**Test.** `replaced_disks_stop_even_after_several_recoveries_without_the_archive`,
`a_restored_cluster_is_never_stopped_by_its_own_recoveries_or_rebuilds`

**Cost.** Format: one bit in control 22, and its row in a snapshot, at level 3.

**Review.** Finished in review. A second reviewer read the flag's uses, in the lineage, cursors and snapshots, and found it sound. A salvage in place of the recovery gave [B63](B63.md) and [B64](B64.md).
