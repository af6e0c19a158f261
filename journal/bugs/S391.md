# S391: the operator's unshared use of an ID hides a bank's forgotten payment

**Status:** fixed

**Found by** seed 4135750587000071 of six replicas on ab0a1ee8. Seed 174912032000055 of three has the same three entries.

**How it showed.** A bank paid under an ID. The operator then paid something else under it, without taking the bank's key, as it does below level 5, or at level 5 without TLS. The bank's payment left the ID window.
The operator repeated the bank's transfer, and was told of a conflict with its own, and not that the transfer had been paid. A caller that believes that pays again under a new ID.

**Cause.** The search of the bank's archived IDs stopped as soon as the operator had a use of its own. That is right only if that use took the bank's key.

**Fix.** The search goes on if every use that it has found is the operator's, from the history in which it may not have shared IDs.

**Cost, and what is left.** On an upgraded ledger, the operator's conflict with one of its old transfers may now need the archive. The reverse case was fixed later: a bank's repeat also searches the operator's IDs that are in use, so the bank's own use no longer hides the operator's unshared payment (`a_banks_own_use_of_an_id_does_not_hide_the_operators_unshared_payment`).
If a level below 4 forgot that payment and the repeat has no date, only a check finds it, since a write would have to search the whole archive for each conflict.

**Test.** `the_operators_unshared_use_of_an_id_does_not_hide_the_banks_forgotten_payment` asks before sending, and after. Only the first failed without the fix. Both seeds ask after, and fail if the fix alone is switched off.
