# B81: `archive verify` passes two stores that two clusters are writing under different incarnations

**Status:** fixed

**How it showed.** Found in review of [B74](B74.md). Old disks were recovered beside one store, while the real cluster went on with the other. The check of both passed.

**Cause.** Each store was checked alone, and the two were compared only under the newest incarnation, which one of them had never heard of.

**Fix.** The comparison also fails if either store has later entries under another incarnation that is not superseded there. That is the rule for a single store.

**Test.** `a_recovered_copy_in_one_store_does_not_hide_the_real_payments_in_the_other`

**Cost.** If there is such an incarnation, the log after the newest checkpoint is read once more.

**Review.** Its test fails without it. It shared [B84](B84.md) with the restore.
