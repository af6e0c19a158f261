# A chain that meets the limit of undated IDs uses up its other IDs

**Status:** fixed

**Found by** an independent test's reading of the code, by a model.

**How it showed.** A chain had version 7 IDs and a random one. Sent again once there was room, as the manual says, it failed for good.

**Cause.** Only the undated transfer left its ID unused. The others got `CHAIN_FAILED`, which is final.

**Fix.** From level 5 the whole chain gets `TOO_MANY_UNDATED_IDS`, and claims nothing. One function decides both the outcomes and the claims.

**Test.** `a_chain_that_meets_the_limit_of_undated_ids_can_be_sent_again`

**Cost.** A changed outcome, so level 4 keeps the fault.
