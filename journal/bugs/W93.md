# W93: an ID that the operator used for other banks before the raise never gets an answer

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** The bank's payment was reported as unknown on every try. An import with such a line could not finish, and did not count the other lines of that request as paid.

**Cause.** The fix of [K26](K26.md) makes the ID a duplicate, and the bank may not see the entry that owns it.

**Fix.** The bank's look-up gives that entry's position, time and ID, with no accounts or amount, and the outcome `DUPLICATE_ID`. Every client, old or new, then reports a conflict. A new field would have left existing programs waiting for good.

**Test.** `a_bank_learns_nothing_of_the_operators_old_transfer_between_other_banks`

**Cost.** The bank must still use a new ID, and learns when the operator used that one.

**Later.** This fix had bugs of its own, and [was replaced](../shared-ids.md).
