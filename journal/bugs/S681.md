# S681: the payee's gateway said nothing when the operator took money back

**Status:** fixed

**Found by** an independent test of 0.6.0's clients and connectors, by a model.

**How it showed.** The operator returned a payment. The payer's bank got a pacs.004, and the payee's bank got nothing, although its account was debited.

**Cause.** The gateway handled only the returns that its own bank had sent.

**Fix.** It puts the operator's return in `bad/`, with what moved. A pacs.002 would be wrong, since the bank sent no message for it to answer.

**Test.** `test_the_payee_is_told_when_the_operator_takes_money_back`

**Cost.** None.
