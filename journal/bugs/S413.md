# S413: the signed leaf of a refused close of a cycle blames a counterparty

**Status:** fixed

**Found by** the black-box lab, by a model.

**How it showed.** The leaf of a close that got `TOO_MANY_UNSETTLED_CYCLES` says `COUNTERPARTY_UNAVAILABLE`, which the API did not list.

**Cause.** A leaf hides every private outcome. The receipt of a refused control already comes with the opening, which proves the true one. The API's list lacked this outcome, and the checker expected an opening only for accounts.

**Fix.** The API lists it, and the checker expects the opening. The leaf is signed, and cannot change.

**Test.** `a_closed_cycle_uses_the_cap_until_two_operators_record_its_settlement` checks that the receipt proves the true outcome. The replica needed no change, so that check passes without the fix too.

**Cost, and what is left.** A verifier that ignores the opening sees the hidden outcome.
