# W210: no bank can pay under an ID that the operator used before the raise

**Status:** fixed by a change of the promise

**Found by** an independent test of the fixes, by a model.

**How it showed.** The operator paid one leg of a UETR at level 4. After the raise, the next bank's leg got a conflict.

**Cause.** The operator's old key names no account, so [K26](K26.md)'s fix takes the ID at every bank.

**Fix.** Only the entry has the account, and it may be pruned, so the ledger cannot tell by itself. From level 6 [it says so](../old-ids.md), with `ID_UNVERIFIABLE`, and no longer that the bank has used the ID. It pays the leg once the bank has searched, and sends it with `id_checked`, as the command does.

**The promise that changed.** The old expected failure asked for the bank's plain transfer to be paid. It still is not. The promise is now that the bank is never told falsely that it has used the ID, and that the leg is paid after `CheckTransfers`, with `id_checked`.
Paying it unasked would also pay a bank's repeat of the operator's own leg, since applying cannot read the entry that tells them apart.

**Test.** `no_bank_is_told_that_it_has_used_an_id_of_the_operators_from_below_level_5`.
