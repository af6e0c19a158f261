# W122: a blank entry hides a bank's own payment

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** The operator passed on a bank's forgotten UETR before the raise. The bank's unchanged repeat was then called a conflict.

**Cause.** The blank entry of [W93](W93.md) ended the clients' search.

**Fix.** The replica searches for the bank's own earlier use before it reports a conflict. [The design](../shared-ids.md) has the options.

**Test.** `a_banks_repeat_finds_its_forgotten_payment_whoever_sent_it_and_whatever_the_operator_sent_since`

**Cost.** Such a conflict reads the epochs in which the bank or the operator has forgotten random IDs.
