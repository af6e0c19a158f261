# S60: a version 7 ID that was paid far ahead of its date below level 4 is paid again

**Status:** fixed

**Found by** reading the rules for level 6, by a model. It is what is left of [K25](K25.md).

**How it showed.** Below level 4, a sender whose clock is days fast pays under a version 7 ID, with no `created_at`. The entry leaves the window before the raise to level 5. If the ID is sent again while its own date is in the window, it is paid again. Before that it is unverifiable, and afterwards too old.

**Cause.** Those levels recorded nothing about the dates in IDs, so this ID looks like any new one.

**Fix.** Before the raise to level 6, and after opening a ledger, the commands read that history. The operator logs each such transfer again, dated with its first entry's time. That is too old to run, but takes the ID, for the debited bank too. A repeat is then a duplicate, and its search starts from that date.

| Option | Against it |
|---|---|
| Refuse version 7 IDs until a pass has found the latest such date | It stops those senders at the raise. One ID from the year 9000 would then stop its sender for good |
| A new kind of entry that lists the IDs | A format, a leaf and four verifiers, for what an ordinary refusal already does |
| Have the primary make the pass | It would have to send as the operator, and every new primary would have to know that it was done |

**The first fix left the ledger open to it.** A raise through the API made no pass. `mendlog open` made it only after opening, and exited with 0 if it failed. Now [the ledger waits for the pass](../one-owner.md#the-check-of-old-history). An ID with two uses was [S221](S221.md).

**Test.** `the_ids_that_were_forgotten_before_their_own_dates_are_in_use_again`, on a ledger that a release wrote at level 3, and `an_id_that_was_forgotten_before_its_own_date_is_not_paid_again_once_it_has_been_logged_as_too_old`.
The wait has `only_the_command_raises_a_ledger_that_has_forgotten_history_from_below_level_4` and `a_ledger_that_is_opened_through_the_api_takes_no_version_7_id_until_the_check`.
