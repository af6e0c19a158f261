# K28: a ledger that has not been raised pays an ID again

**Status:** fixed

**Found by** an independent test of the known limits on real processes, by a model.

**How it showed.** On an upgraded ledger at level 3, an undated transfer was paid again after the window.

**Cause.** The new release went on forgetting by the old level's rule.

**Fix.** The primary does not move the horizon past such IDs until the raise, and the status says so. [The design](../one-id-one-payment.md) has the options.

**Test.** `an_upgrade_forgets_no_id_before_the_raise_or_after_it` (deleted in 5f67beb5).

**Cost, and what is left.** The window grows until the raise, and writes are refused if it fills its memory.
