# W147: the upgrade does not say that the operator's clients must be new at level 5

**Status:** open

**Found by** an independent test of the fixes, by a model. Its report was lost, and this was found again by reading the code. The numbers W143 to W149 were reassigned, and may not be the report's.

**How it showed.** The operator repeated two legs of a UETR, one paid and one refused. By its code, a client of 0.4.0 calls the refused one a conflict.

**Cause.** From level 5 the operator's look-up has [each leg that it has repeated](../shared-ids.md). Those clients take all of them for its own.

**Fix.** None in the product. The changelog has the step: upgrade the operator's clients and commands before the raise. An old client that is kept still answers wrongly, and nothing stops it, since its look-up is the same as a new one's.

**Test.** `known_bug_w147_the_operators_look_up_does_not_mislead_an_old_client` makes that look-up, but none runs an old client. `the_operator_can_repeat_each_leg_of_a_payment_that_was_passed_on` shows the answers after that step.

**Cost.** A step in the upgrade.
