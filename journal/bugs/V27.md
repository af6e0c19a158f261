# V27: old backups cannot restore a ledger that was restored onto them

**Status:** open

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The stores were lost, and the ledger was restored from its pruned disks onto backups that were epochs behind. The gap was accepted, and the ledger paid. A second plan, from those stores alone, would keep 107,406 of 266,133 entries. With new, empty stores, a second restore kept none. The status showed the lag, and the plan listed the loss. It ends with the next epoch.

**Cause.** The first restore uploads its base checkpoint's tables, but only an epoch's marker makes a checkpoint a base. The replicas no longer have an epoch's checkpoint to mark.

**Fix.** None was built, for lack of time. [V29](V29.md)'s fix does not reach it. The restore would have to record its base in the stores, which takes a new kind of object.

**Test.** `known_bug_v27_old_backups_can_restore_a_ledger_that_was_restored_onto_them`
