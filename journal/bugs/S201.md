# S201: the operator is told of a conflict, and the bank's copy is then paid

**Status:** fixed

**Found by** an independent test of the fix of [S61](S61.md) on real processes, by a model, before any release had it.

**How it showed.** The operator sent a second bank's leg of a UETR, got a conflict, and paid under a new ID. That bank's queued copy was then accepted.

**Cause.** Only the operator's own key refused the leg, and a duplicate took no key of the bank's.

**Fix.** See [what the first version got wrong](../final-duplicates.md#what-the-first-version-got-wrong).

**Test.** `a_leg_that_the_operators_own_use_of_its_id_refuses_is_not_paid_by_the_bank`
