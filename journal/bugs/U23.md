# U23: the operator's repeat of a passed-on UETR hides its second leg

**Status:** fixed

**Found by** an independent test of the clients, by a model.

**How it showed.** The operator repeated both legs. The second was called a conflict, and vanished from `lookup`.

**Cause.** The operator has one key for an ID, which led to one bank.

**Fix.** There is a repeat key for each bank, and all three clients choose among an ID's entries by the transfer. [The design](../shared-ids.md) has the options.

**Test.** `the_operator_can_repeat_each_leg_of_a_payment_that_was_passed_on`, `the_operators_late_repeat_of_a_second_leg_is_no_conflict`, and a conformance case.

**Cost.** A Python or Java client of an earlier release still calls the second leg a conflict.

# U23 (0.6.0): a second restore during the recipe hides a lost payment

**Status:** fixed

**Found by** an independent review of the design, by a model, which showed it on real processes.

**How it showed.** A bank repaired its feed and stored the new incarnation. A second restore came before it had sent anything again. By the new number its lost payment seemed to stand, and was never sent.

**Cause.** One stored incarnation served both the feed and the sender's records.

**Fix.** The recipe keeps a second number, which changes only when all three steps are done, and starts again after another restore. The ledger takes a bank's mark only for the present incarnation.

**Test.** `a_bank_can_mark_only_itself_and_not_for_an_earlier_restore`, and `banks_that_follow_the_recipe_pay_each_invoice_once_through_any_restores`, whose disasters interrupt the recipe

**Cost.** None.

A bank that stays on 0.6.0's recipe still missed the payment, until [the second fix of U25](U25.md).
