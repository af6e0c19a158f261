# K41: an ID of 128 random bits can be refused as too old

**Status:** open

**Found by** the black-box checker, by a model.

**How it showed.** Two new payments got `TOO_OLD`, for the dates 1993 and 2001.

**Cause.** About one such ID in 10,000 has the bits of a version 7 UUID with a past date.

**Fix.** None is possible from the ID: see [the design](../one-id-one-payment.md#what-stays-open). Reading dates from before 2024 as random would leave one in 200,000, but would pay again any such ID that a ledger has already forgotten. Nothing is paid, and a UUID library never makes such an ID.

**Test.** `known_bug_k41_a_new_id_that_looks_like_an_old_version_7_one_is_paid` is expected to fail.

**Cost.** None.
