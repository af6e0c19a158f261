# W145: the raise to level 5 gives the operator's transfer the bank's outcome

**Status:** fixed

**Found by** an independent test of the fixes, by a model. Its report was lost, so [a table of histories](../shared-ids.md#a-table-of-histories) was written to find the bugs again. The numbers W143 to W149 were reassigned, and may not be the report's.

**How it showed.** At level 4 a bank and the operator sent the same transfer, which was two payments. After the raise the operator's repeat got the bank's position and outcome. So its refusal could turn into a payment.

**Cause.** A regression from [W125](W125.md)'s fix. The repeat left a repeat key, since the bank's key had another owner.

**Fix.** A look-up ignores a repeat key that the operator made by repeating its own transfer from before the raise, while that owns its ID.

**Test.** `every_history_of_an_undated_id_is_told_truly`

**Cost.** On a raised ledger, one more look-up in the index for each repeat key that is found.
