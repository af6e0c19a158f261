# W70: an operator at its limit is told that a bank's paid ID is unused

**Status:** open

**Found by** an independent test of the fixes, by a model.

**How it showed.** Its repeat got `TOO_MANY_UNDATED_IDS`.

**Cause.** At the limit, the bank's key is not looked up.

**Fix.** The commands now find the payment first ([W73](W73.md)). The ledger could look the key up without claiming it, which has not been tried.

**Test.** `known_bug_w70_an_operator_at_its_limit_gets_the_outcome_of_a_banks_payment`
