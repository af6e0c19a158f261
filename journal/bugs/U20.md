# U20: the recipe pays twice if a voided hold stands after the last kept position

**Status:** fixed

**Found by** an independent test of the runbooks on real processes, by a model.

**How it showed.** A plan kept a hold and lost its void, but could vouch only for a position before the hold. The recipe had the bank leave out both, and send the replacement again. The payee posted the hold.

**Cause.** The recipe took an entry after `last_kept_position` to be gone, although that position is only a lower bound.

**Fix.** Step 1 assumes nothing. It cancels the hold, voids it if it stands, and looks it up. The post [waits](../restore-order.md) until then.

**Test.** `a_post_waits_only_if_its_hold_is_old_and_still_open` and `banks_that_follow_the_recipe_pay_each_invoice_once_through_any_restores`

**Cost.** See [the design](../restore-order.md#cost).
