# W150: a restore from one store fails if an old index is lost

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** The only store had lost an index of an archived epoch, but none of its log. A default restore failed after it had published its plan, and advised an earlier point. `--history recent` worked.

**Cause.** Since [V19](V19.md) such a restore copies all history. The copy needed every table, although the plan checks only those of the checkpoint and the recent epochs.

**Fix.** The copy leaves out an old table's lost blocks, and finds the log without its index by the parent hashes. The replicas compute the table again. Falling back to `--history recent` was rejected, since a store that is known to be damaged would then have the only copy.

**Test.** `a_restore_copies_all_history_from_a_single_store_that_has_lost_an_old_index`

**Cost.** None.
