# S391: the operator's unshared use of an ID hides a bank's forgotten payment

**Status:** fixed

**Found by** seed 4135750587000071 of six replicas on ab0a1ee8. Seed 174912032000055 of three has the same three entries.

**How it showed.** A bank paid under an ID. The operator then paid something else under it, without taking the bank's key, as it does below level 5, or at level 5 without TLS. The bank's payment left the ID window.
The operator repeated the bank's transfer, and was told of a conflict with its own, and not that the transfer had been paid. A caller that believes that pays again under a new ID.

**Cause.** The search of the bank's archived IDs stopped as soon as the operator had a use of its own. That is right only if that use took the bank's key.

**Fix.** The search goes on if every use that it has found is the operator's, from the history in which it may not have shared IDs.

**Cost, and what is left.** On an upgraded ledger, the operator's conflict with one of its old transfers may now need the archive. The reverse case is as it was: a bank that has used an ID itself is not told of the operator's forgotten, unshared use.

**Test.** `the_operators_unshared_use_of_an_id_does_not_hide_the_banks_forgotten_payment` asks before sending, and after. Only the first failed without the fix. Both seeds ask after, and fail if the fix alone is switched off.
