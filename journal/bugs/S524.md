# S524: a bank is told of a conflict with the operator, although its own forgotten transfer was paid

**Status:** fixed

**Found by** replaying the seed of [S391](S391.md), 4135750587000071 with six replicas, on a later build.

**Cause.** This is the bank's side of S391. The operator had used the same ID without taking the bank's key, and that use, which is kept for good, ended the search of the bank's forgotten IDs.

**Fix.** Such a use ends no search of a bank's IDs, whoever asks.

**Test.** `the_operators_unshared_use_of_an_id_does_not_hide_a_banks_forgotten_payment_from_that_bank`

**Cost.** A bank that repeats such an ID with other contents needs the archive to learn that it conflicts.
