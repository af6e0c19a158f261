# U5: a closed account is reported as already open

**Status:** fixed

**Found by** an independent test of the clients, by a model.

**How it showed.** `account create` exited with 0 for a closed account.

**Cause.** The comparison left out whether it was closed.

**Fix.** A closed account is a conflict.

**Test.** `a_closed_account_is_not_reported_as_already_open`.

**Cost, and what is left.** None.

# U5 (0.6.0): an ID that has moved money is said never to have run

**Status:** fixed

**Found by** an independent test on real processes, by a model.

**How it showed.** The operator paid from one account of a bank. After the window the bank sent that ID from another account, and was told of a conflict. Its second try was told `NEVER_RAN`.

**Cause.** The judge told the legs of a payment apart by their debit accounts, so the same bank's other account passed for another bank.

**Fix.** The search marks each use that has the same owner, and the judge compares nothing else.

**Test.** `an_id_that_another_account_of_the_bank_has_paid_is_always_a_conflict`.

**Cost, and what is left.** None.
