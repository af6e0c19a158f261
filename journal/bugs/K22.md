# K22: a recovery that may have lost payments takes new ones at once

**Status:** fixed

**Found by** the project's own list of limitations, and shown on real processes by an independent test of the known bugs, by a model.

**How it showed.** Four disks were lost with a payment that had emptied an account. The recovered ledger paid the same money again, and then refused the acknowledged payment when its bank sent it again.

**Cause.** The plan logged `Open` whenever the ledger had been open and every store was read.

**Fix.** It does so only if a cold start could have chosen the same log. See [the decision](../only-a-plan-gives-up.md).

**Test.** `a_recovery_that_may_have_lost_a_payment_takes_none_until_it_is_opened`. The simulator also checks every recovery for it.

**Cost.** Most recoveries now end with `mendlog open`, including every one from saved surveys.
