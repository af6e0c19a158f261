# S251: the operator's duplicate of an ID with the date 0 is paid by its bank

**Status:** fixed

**Found by** the simulator, in three of its first 120 runs with [shared IDs](../one-owner.md), before any release had it.

**Cause.** A duplicate took no key if its date was no later than the horizon's time. That time is 0 until the horizon first moves, and refuses nothing.

**Test.** `a_leg_that_the_operators_own_use_of_its_id_refuses_is_not_paid_by_the_bank`
