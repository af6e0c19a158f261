# W50: a cold start trusts a plan's mark on an earlier incarnation

**Status:** fixed

**Found by** an independent test of the checks of stores and of plans, by a model.

**How it showed.** `recover` ran on old disks beside a store whose listing lagged, and lost nothing that it could see. The listing caught up, but the cluster served without 20 archived payments, with a clean status.

**Cause.** The plan's `superseded` mark excused the whole incarnation, unless the store was compared late.

**Fix.** From level 4 the mark excuses nothing. The store's logs are compared with what the plan recorded as given up. That deleted `is_late`. See also [W57](W57.md).

**Test.** `payments_that_reach_a_store_after_a_restore_has_opened_halt_the_next_cold_start`

**Cost.** The first start after a plan lists the last epoch of each earlier incarnation, and checks any branch against the plan's record.
