# Q1: a gateway pays a rejected UETR and hides the result, or pays a return twice

**Status:** fixed

**Found by** an independent test of the clients, the commands and the gateways, by a model.

**How it showed.** After the ID window, a rejected payment was sent again with a new date. It was paid, and its `ACSC` replaced the `RJCT` under the same name. One `RtrId` was paid twice in the same way.

**Cause.** The gateways left it to the ledger to remember IDs, and named each result by its ID alone.

**Fix.** `sent/` keeps the one message that may be sent under each ID, and is written before sending. `told/` keeps which result has each name in `out/`, and another result gets another name. See [the design](../gateways-tell-the-truth.md).

**Test.** `test_an_id_that_the_ledger_has_forgotten_is_not_paid_again`, `test_a_directory_without_sent_keeps_its_payments`

**Cost.** Two more flushed files for a payment at the payer, and one at the payee, kept for good.
