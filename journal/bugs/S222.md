# S222: the operator's duplicate from an account that is not open yet is paid by that account's bank

**Status:** open

**Found by** an independent test of level 6 on real processes, by a model.

**How it showed.** The operator paid one leg of a UETR. It sent a second leg from an account that was not open, and got a conflict, which lets it pay under a new ID. The account was opened, and its bank's queued copy was accepted. It needs no fault and no ID window.

**Cause.** The fix of [S201](S201.md) in `SharedIds::claim` needs a bank, so this duplicate does not take `Key::early_debit`. `note_id` also returns before it records the early debit, and `make_final` has no bank among whose IDs to spend the name.

| Possible fix | Against it |
|---|---|
| Answer `PROVISIONAL` while the debit account has no bank | The answer is worked out after the entry is applied, and again for each retry of the request. If the account has been opened by then, it is still a conflict. The clients also report `PROVISIONAL` as the limit of undated IDs |
| Have the duplicate take the account's key, or mark its record as provisional | It changes what is stored, so it needs the simulator's full runs |

Neither has been tried.

**Test.** `known_bug_s222_the_operators_duplicate_from_an_unopened_account_is_not_paid_by_its_bank`
