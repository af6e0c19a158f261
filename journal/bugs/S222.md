# S222: the operator's duplicate from an account that is not open yet is paid by that account's bank

**Status:** fixed

**Found by** an independent test of level 6 on real processes, by a model.

**How it showed.** The operator paid one leg of a UETR. It sent a second leg from an account that was not open, and got a conflict, which lets it pay under a new ID. The account was opened, and its bank's queued copy was accepted. It needs no fault and no ID window.

**Cause.** The fix of [S201](S201.md) in `SharedIds::claim` needs a bank, so this duplicate does not take `Key::early_debit`. `note_id` also returns before it records the early debit, and `make_final` has no bank among whose IDs to spend the name.

**Fix.** Such an account is [the ID's owner](../one-owner.md), and takes it whatever the outcome.

**Test.** `the_operators_duplicate_from_an_unopened_account_is_not_paid_by_its_bank`
