# W70: an operator at its limit is told that a bank's paid ID is unused

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** Its repeat got `TOO_MANY_UNDATED_IDS`.

**Cause.** At the limit, the bank's key is not looked up.

**Fix.** The ledger looks the bank's key up without claiming it, and reports a duplicate.

**Test.** `an_operator_at_its_limit_gets_the_outcome_of_a_banks_payment`

**Cost.** None on a bank's path.
