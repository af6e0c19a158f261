# M12: after `accept-disks`, two receipts verify at one position

**Status:** fixed

**Found by** an independent review of cold starts and plans, by a model.

**How it showed.** Freshly fetched keys verified both the payment that was given up and the one that took its position.

**Cause.** The incarnation, and so the keys' name, stayed the same.

**Fix.** `accept-disks` is removed, and the halt names `mendlog recover --branch`. A plan lists each loss by its hash, and begins an incarnation, so cursors, seals and receipt keys all change. See [the decision](../only-a-plan-gives-up.md).

**Test.** `the_halt_on_old_disks_outlasts_restarts_and_the_store_and_ends_only_by_a_plan`, and on real processes `a_recovery_from_before_a_store_was_added_halts_for_that_stores_payments`.

**Cost.** The cluster must be stopped to end the halt. A ledger that has already logged `AcceptDisks` keeps its effects.
