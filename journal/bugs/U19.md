# U19: an import calls the limit of undated IDs final

**Status:** fixed

**Found by** an independent test of the clients and connectors, by a model.

**How it showed.** An import with no name met the limit, exited with 7, and advised new IDs. After the user took that advice and the limit was raised, the first file paid the line again.

**Cause.** That outcome was counted among the refusals, although it uses no ID.

**Fix.** It now comes before all other advice, and the import exits with 5, as unfinished.

**Test.** `an_import_that_meets_the_limit_of_undated_ids_is_unfinished`

**Cost.** None.

# U19 (0.6.0): a recovery pays a transfer that was finally refused

**Status:** fixed

**Found by** an independent test of the runbooks on real processes, by a model.

**How it showed.** A deposed primary held a transfer uncommitted. The next primary refused it, and its bank paid under a new ID. The other sites were then destroyed, the plan kept the deposed primary's tail, and the recipe had the replacement sent again.

**Cause.** An unproven tail can hold a payment whose sender was told that it failed. The recipe never looked at refusals, and a new replacement passed the fence by its date.

**Fix.** From level 7, after an unproven tail or an undo, every transfer [waits for the marks](../restore-order.md). Cancelling the failure shows that it is paid, and the bank then cancels the replacement. The tail is still kept, because it may hold acknowledged payments, so the refused transfer does stand as paid.

**Test.** `after_an_unproven_tail_a_banks_new_transfers_wait_until_it_has_been_marked_once`, `after_an_undo_new_transfers_wait` and `banks_that_follow_the_recipe_pay_each_invoice_once_through_any_restores`

**Cost.** See [the design](../restore-order.md#cost).
