# U27: a bank pays again the operator's future-dated ID from before the raise

**Status:** fixed

**Found by** an independent test of the clients, by a model.

**How it showed.** The operator paid at level 4 under a version 7 ID over an hour ahead. When that date came near, the bank's repeat was paid.

**Cause.** Version 7 IDs skipped the operator's old keys once the raise had left the window. Both models did the same.

**Fix.** No ID skips them.

**Test.** `the_operators_id_from_before_the_raise_stays_taken_when_its_date_comes_near`

**Cost.** On a ledger that was raised, a second look-up for every bank's payment, for good. It has not been timed.

# U27 (0.6.0): two banks' legs of one UETR could not both be loaded, so one was paid again

**Status:** fixed

An independent test of 0.6.0 found it. `load` refused a file in which two banks had used one ID, so one line had to lose it, and that bank's retry was paid again.

Every loaded transfer had to claim the operator's key as well as its bank's, and the command compared bare IDs.

From level 7 only the banks' keys must be free, and the operator's stays with the first leg. The command compares IDs within a bank. A post or a void takes its ID for both its banks, as before.

**Limits.** Two holds with one ID cannot be open at once, since open holds are keyed by sender and ID, and the operator sends every loaded one. The second gets `HOLD_ID_IN_USE`. A ledger at level 6 still refuses the second leg, and the load stops at that line.

Tests: `two_banks_legs_of_one_payment_are_both_loaded_and_neither_is_paid_again` and `only_lines_of_different_banks_may_have_one_id`.
