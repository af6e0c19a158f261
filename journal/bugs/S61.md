# S61: a duplicate under a later date is paid once its owner is forgotten

**Status:** open

**Found by** reading the cause of [S101](S101.md), by a model.

**How it shows.** A transfer is named by its date. Within the window its sender uses the ID again with a later date or none, and is told of a conflict, or of the first transfer's refusal. It pays under a new ID. Then the first entry leaves the window, and a queued retry of the second is accepted.
Each pair of ID and date is still paid at most once, but that answer was not final.

**Cause.** A duplicate takes no key, and its own date is later than the horizon.

**Fixes, not tried.** The duplicate could take a key of its ID and date. Only named transfers that are dated before the last move of the horizon would have to look that up. Keeping such pairs in the ledger's state would let any bank fill the memory with retries.

**Test.** `known_bug_s61_a_duplicate_under_a_later_date_is_never_paid`
