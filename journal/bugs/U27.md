# U27: a bank pays again the operator's future-dated ID from before the raise

**Status:** fixed

**Found by** an independent test of the clients, by a model.

**How it showed.** The operator paid at level 4 under a version 7 ID over an hour ahead. When that date came near, the bank's repeat was paid.

**Cause.** Version 7 IDs skipped the operator's old keys once the raise had left the window. Both models did the same.

**Fix.** No ID skips them.

**Test.** `the_operators_id_from_before_the_raise_stays_taken_when_its_date_comes_near`

**Cost.** On a ledger that was raised, a second look-up for every bank's payment, for good. It has not been timed.
