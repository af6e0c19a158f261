# B31: replaced disks that are recovered twice without the archive are not stopped

**Status:** open, partly fixed

**How it showed.** Found while fixing B2. Disks that never saw a restore are recovered without a proof and without the
archive. That cluster runs, never reaches the store, and is recovered again. It then reaches the store, and goes on beside
the restored cluster.

**Cause.** A recovery without a proof logs a `Restored` entry, and the ledger's state does not say which such entries are a
recovery's. A replica can tell only for its own incarnation, from its view number.

**Fix.** One such recovery is handled. Taking the newest ancestor that the store lists was considered and rejected: one lost
origin object would then stop a rightly restored cluster for good. Next, give a recovery's entry a flag at level 3, and skip
flagged entries when finding the lineage.

**Test.** `known_bug_b31_replaced_disks_stop_even_after_two_recoveries_without_the_archive`

**Cost.** None.
