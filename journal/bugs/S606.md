# S606: an old undo makes the first restore at level 7 stop new payments

**Status:** open, if the restore itself raises the level

**Found by** an independent test on real processes. Under 0.6.0 a restore was undone, and every sender was marked. After the upgrade and the raise, an ordinary restore fenced a new payment, and its plan had not said that it would. No money was wrong.

**Cause.** `begin_waits` counts the doubts of the whole history, and compares that with the count at the last opening at level 7. The first such opening compares with 0, and dates all the old doubts at the present restore.

**What was weighed.** The doubt could be dated at the restore that caused it, so that the marks since then end it. The ledger does not record which restore an undo's limit came from, though, and a mark at level 6 did not mean that failures had been cancelled.

**Fix, in part.** A raise to level 7 of an open ledger records the count, and the next opening compares with that. Such a ledger has been paying with no wait, so nothing is lost.
A plan's raise comes after its `Restored` entry, which has already added its own doubts. Level 6 is frozen, so it cannot keep the count from before that entry, and the wait stays there as the safer side.

**Tests.** `only_a_doubt_since_the_raise_to_level_7_makes_new_payments_wait`, `known_bug_s606_a_doubt_from_below_level_7_is_not_dated_at_a_later_restore`
