# W147: the upgrade does not say that the operator's clients must be new at level 5

**Status:** a limit of the design

**Found by** an independent test of the fixes, by a model. Its report was lost, and this was found again by reading the code. The numbers W143 to W149 were reassigned, and may not be the report's.

**How it showed.** The operator repeated two legs of a UETR, one paid and one refused. By its code, a client of 0.4.0 calls the refused one a conflict.

**Cause.** From level 5 the operator's look-up has [each leg that it has repeated](../shared-ids.md). Those clients take all of them for its own.

**Fix.** None in the product. The changelog has the step: upgrade the operator's clients and commands before the raise. An old client that is kept still answers wrongly, and nothing stops it, since its look-up is the same as a new one's.

**Why no replica refuses it.** The operator repeats the refused leg of a UETR whose other leg was paid. In one history its client is 0.4.0's, and in the other 0.5.0's. Both send the same write and then the same
look-up, with the same fields and headers: the two releases' sources were compared, in all three languages. The answer that 0.5.0's needs is the one that misleads 0.4.0's, and a refusal would take 0.5.0's right answer away.
An independent tester would pay that price from level 6, so that nobody gets a wrong answer. That was not built.
Clients of this release make no such look-up, since [the write's answer](../first-outcomes.md) has the first outcome.

**Test.** `the_operator_can_repeat_each_leg_of_a_payment_that_was_passed_on` shows the answers after that step. None runs an old client.

**Cost.** A step in the upgrade.
