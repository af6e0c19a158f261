# W142: `return --sender operator` returns a bank's payment

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** As [W141](W141.md), with payments. If the operator's own was old or refused, the bank's was returned.

**Cause.** As W141.

**Fix.** As W141, in `return` and in the three clients' look-ups of a payment to return. `GetReturnable` takes a position, so it was right.

**Test.** `the_operator_returns_its_own_payment_and_not_the_leg_that_it_repeated`

**Cost.** As W141.
