# S606: an old undo makes the first restore at level 7 stop new payments

**Status:** open

**Found by** an independent test on real processes. Under 0.6.0 a restore was undone, and every sender was marked. After the upgrade and the raise, an ordinary restore fenced a new payment, and its plan had not said that it would. No money was wrong.

**Cause.** `begin_waits` counts the doubts of the whole history, and compares that with the count at the last opening at level 7. The first such opening compares with 0, and dates all the old doubts at the present restore.

**What was weighed.** The doubt could be dated at the restore that caused it, so that the marks since then end it. The ledger does not record which restore an undo's limit came from, though, and a mark at level 6 did not mean that failures had been cancelled.
So the wait stays for now, as the safer side. At the least the plan should announce it.

**Test.** `known_bug_s606_a_doubt_from_below_level_7_is_not_dated_at_a_later_restore`
