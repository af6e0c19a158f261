# S541: after an undo is itself undone, the recipe misses a payment that the bank had left out

**Status:** fixed

**Found by** an independent test of the runbooks on real processes, by a model.

**How it showed.** An undo brought back a payment, so the bank left out the one that had replaced it. The operator then undid the undo, with `--bring-back` again, and the replacement stood again.
The bank did not notice, and paid under a third ID.

**Cause.** The recipe had the bank look up only refusals, voids and expiries.

**Fix.** It also looks up each payment that it left out after an earlier restore.

**Test.** None in the repository. The tester's control made that look-up, and paid once.

## At level 7

After an undo, every transfer [waits](../restore-order.md) until its bank has cancelled its failures, which shows any that now stands as paid. A replacement that the bank drops is cancelled too, and so is a failure like any other
if the undo is itself undone. `after_an_undo_new_transfers_wait` shows the wait, and `banks_that_follow_the_recipe_pay_each_invoice_once_through_any_restores` goes back to any earlier incarnation.
