# W143: the operator's late repeat of a second leg is called a conflict

**Status:** fixed

**Found by** an independent test of the fixes, by a model. Its report was lost, so [a table of histories](../shared-ids.md#a-table-of-histories) was written to find the bugs again. The numbers W143 to W149 were reassigned, and may not be the report's.

**How it showed.** The operator had sent one leg of a UETR. It repeated another bank's leg, which the ledger had forgotten, with a new date or none. It got a conflict, and its look-up did not show that leg.

**Cause.** No repeat key was left unless the bank's key was in use or the date was old. And the search for a forgotten leg skipped what the operator had sent for that bank before the raise.

**Fix.** Every transfer of the operator's that does not get the bank's key leaves a repeat key, unless it repeats the owner of both keys. The search covers both senders.

**Test.** `every_history_of_an_id_that_only_the_banks_date_is_told_truly`, `every_history_of_a_version_7_id_is_told_truly`

**Cost.** A kept key for each such conflict, and for each repeat of the operator's own transfer from before the raise. On a ledger that has forgotten random IDs, such a conflict searches the archive: see [W148](W148.md).
