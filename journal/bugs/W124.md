# W124: a look-up shows a bank another bank's standing

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** The operator paid from a bank's account to a frozen or closed account, or a suspended bank. The bank's look-up gave that reason.

**Cause.** The fix of [U11](U11.md) showed the operator's outcome whole, and both models were changed to demand it.

**Fix.** The outcome's record also stores what the bank would have been told. Both models work that out by their own rules. `OVERFLOW` stays, since a bank that pays is told it too.

**Test.** `a_look_up_tells_a_bank_of_its_own_standing_and_not_of_the_payees`

**Cost.** A spare byte at level 5. Of a refusal from before the raise, or one that a restore logged again, the bank is told `COUNTERPARTY_UNAVAILABLE` even if the cause was its own.
