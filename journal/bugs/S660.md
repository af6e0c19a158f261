# S660: IDs with a date far ahead passed the primary's bound on IDs that are kept for good

**Status:** fixed

**Found by** an independent review of 0.6.0's guards, by a model, from the code. The test below then showed it.

**How it showed.** A sender dated its transfers a day ahead. Their IDs were kept for good, and filled a small disk, so that every payment stopped. With no dates at all it would have been refused in time.

**Cause.** The primary took any version 7 ID, and any transfer that was named by its date, to be dated. The ledger does not, if the date is over an hour ahead.

**Fix.** `IdRoom::rejection` compares the date with the ledger's bound, by the primary's own clock.

**Test.** `ids_that_are_dated_too_far_ahead_leave_room_for_other_payments`

**Cost.** A primary that has no room for undated IDs, and whose clock is over an hour slow, refuses dated transfers too.
