# M11: after `accept-disks`, a feed skips payments

**Status:** fixed

**Found by** an independent test of IDs, checkpoints and feeds, by a model.

**How it showed.** A bank resumed its feed from among the entries that were given up, got no error, and missed 19 new payments. It could also return a payment that was no longer in the log.

**Cause.** The positions were used again in the same incarnation.

**Fix.** `accept-disks` is removed, and the halt names `mendlog recover --branch`. A plan lists each loss by its hash, and begins an incarnation, so cursors, seals and receipt keys all change. See [the decision](../only-a-plan-gives-up.md).

**Test.** `the_halt_on_old_disks_outlasts_restarts_and_the_store_and_ends_only_by_a_plan`, and on real processes `a_recovery_from_before_a_store_was_added_halts_for_that_stores_payments`.

**Cost.** The cluster must be stopped to end the halt. A ledger that has already logged `AcceptDisks` keeps its effects.
