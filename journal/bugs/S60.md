# S60: a version 7 ID that was paid far ahead of its date below level 4 is paid again

**Status:** open

**Found by** reading the rules for level 6, by a model. It is what is left of [K25](K25.md).

**How it shows.** Below level 4, a sender whose clock is days fast pays under a version 7 ID, with no `created_at`. The entry leaves the window before the raise to level 5. If the ID is sent again while its own date is in the window, it is paid again. Before that it is unverifiable, and afterwards too old.

**Cause.** Those levels recorded nothing about the dates in IDs, so this ID looks like any new one.

**Why it stays open.** Refusing it would refuse every version 7 ID on such a ledger. One pass over the archive could find the latest such date, as [K63](K63.md) says, and that was not built.

**Test.** `known_bug_s60_an_id_that_was_forgotten_before_its_own_date_is_not_paid_again`
