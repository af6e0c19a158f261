# U23: the operator's repeat of a passed-on UETR hides its second leg

**Status:** fixed

**Found by** an independent test of the clients, by a model.

**How it showed.** The operator repeated both legs. The second was called a conflict, and vanished from `lookup`.

**Cause.** The operator has one key for an ID, which led to one bank.

**Fix.** There is a repeat key for each bank, and all three clients choose among an ID's entries by the transfer. [The design](../shared-ids.md) has the options.

**Test.** `the_operator_can_repeat_each_leg_of_a_payment_that_was_passed_on`, `the_operators_late_repeat_of_a_second_leg_is_no_conflict`, and a conformance case.

**Cost.** A Python or Java client of an earlier release still calls the second leg a conflict.
