# W250: a restore of all history stops at an old epoch that has lost an index and some log

**Status:** fixed

**Found by** a model, in the simulator, while it fixed [V29](V29.md). It was not run on real processes.

**How it showed.** The only store lost a segment index and a log block of its first epoch. A restore with all history, which is the default for one store, succeeded. The new cluster then answered `DATA_LOSS` to every write, and to `accept-loss` too. With recent history it serves.

**Cause.** The disks count that epoch as theirs, so the replicas replay the log from its start to recompute the index, and stop at the hole.

**Fix.** If the copy finds a lost index, and a hole anywhere before that index's end, the restore leaves every epoch up to that one to the archive, and warns, as in V29.
That withholds history which the operator asked for, but the alternative was a cluster that takes no payment. An index that is lost with no such hole is still recomputed.

**Test.** `all_history_is_restored_although_an_early_epoch_has_lost_an_index_and_some_log`
