# S540: the banks' recipe pays an invoice twice if a restore loses a void and the payee posts first

**Status:** fixed

**Found by** an independent test of the runbooks on real processes, by a model.

**How it showed.** A bank voided a hold and paid under a new ID. A restore lost both, so the hold was open again, and the payee's unanswered post was accepted. The bank's void was refused,
and the recipe still had it send the replacement again.

**Cause.** The recipe said to send the void first, but not what to do if the payee is quicker. The ledger cannot help, since nothing tells it that two IDs are for one invoice.

**Fix.** The recipe now has the bank wait until the hold is no longer open, and leave out the replacement if it was posted. That also covers a lost expiry, which has not been run.
A bank that still follows the recipe of 0.5.0 can pay twice in this way.

**Test.** None. The fix is in the recipe alone. A tester ran the new wording once with a lost void, and it paid once.

## At level 7

Changing the recipe's words did not fix this, as [U20](U20.md) and [U21](U21.md) showed. The post now [waits](../restore-order.md) until the payer has voided the hold again and marked itself, whichever recipe it follows.
`a_post_waits_only_if_its_hold_is_old_and_still_open` shows that, and `banks_that_follow_the_recipe_pay_each_invoice_once_through_any_restores` covers lost expiries too.
