# K68: an export writes nothing during faults

**Status:** fixed

**Found by** the black-box lab, by a model.

**How it showed.** With 900 banks, the first file took 11 s on an idle cluster. During faults, one run wrote nothing in 48 s. The lab was then changed to kill exports less often.

**Cause.** Every start listed each bank's accounts by a call of its own.

**Fix.** The one list of all accounts is read first, for as many pages as the banks' lists would take round trips. Only a larger ledger goes on to those, each from where the first list left it.
The lab again kills the follower within 16 s, and gives a cycle 20 s.

**Test.** `many_small_banks_are_listed_in_a_few_calls`, `each_account_of_a_few_large_banks_is_listed_once`

**Cost.** A large ledger reads its first 150 pages one at a time, if it has 900 banks. That was not timed.
