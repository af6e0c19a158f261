# W210: no bank can pay under an ID that the operator used before the raise

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** The operator paid one leg of a UETR at level 4. After the raise, the next bank's leg got a conflict.

**Cause.** The operator's old key names no account, so [K26](K26.md)'s fix takes the ID at every bank.

**Fix.** Only the entry has the account, and it may be pruned, so the ledger cannot tell by itself. From level 6 [it says so](../old-ids.md), with `ID_UNVERIFIABLE`, and no longer that the bank has used the ID. It pays the leg once the bank has searched, and sends it with `id_checked`, as the command does.

**Test.** `no_bank_is_told_that_it_has_used_an_id_of_the_operators_from_below_level_5`.
