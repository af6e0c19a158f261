# V27: old backups cannot restore a ledger that was restored onto them

**Status:** fixed

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The stores were lost, and the ledger was restored from its pruned disks onto backups that were epochs behind. The gap was accepted, and the ledger paid. A second plan, from those stores alone, would keep 107,406 of 266,133 entries. With new, empty stores, a second restore kept none. The status showed the lag, and the plan listed the loss. It ends with the next epoch.

**Cause.** The first restore uploads its base checkpoint's tables, but only an epoch's marker makes a checkpoint a base. The replicas no longer have an epoch's checkpoint to mark.

**Fix.** The first restore's stored plan already names its base, so no new object is needed. When the walk back from the log's end meets a hole, the planner
tries the bases of the stored plans too (`walk_to_restored_base`). It tries them only then: a review found that always using them broke `operator_steps`.

**Test.** `old_backups_can_restore_a_ledger_that_was_restored_onto_them`
