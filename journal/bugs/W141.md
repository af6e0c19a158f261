# W141: `post --sender own` posts another bank's hold

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** The operator placed a hold, and repeated the next bank's leg. `post` and `void` refused as ambiguous, or closed the bank's hold once the operator's was closed and old.

**Cause.** The operator's look-up has [each leg that it repeated](../shared-ids.md), and the commands took them all for its own.

**Fix.** A post or void that names the operator ignores what a bank sent. To close a bank's hold, name the bank, even after repeating it.

**Test.** `the_operator_closes_its_own_hold_and_not_the_leg_that_it_repeated`

**Cost.** With `own`, further reads to learn the caller's role.
