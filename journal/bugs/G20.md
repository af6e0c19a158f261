# G20: a version 7 ID that was dated ahead below level 4 is paid twice by `pay`

**Status:** fixed

**How it showed.** On six real replicas at level 3, `pay --id X` ran with an ID dated an hour and 20 s ahead. After the window, `lookup X` exited with 4, and the same command paid again.
A sender that takes its local time for UTC makes such IDs.

**Cause.** The client trusted the date in an ID once it was under an hour ahead, and searched from an hour before it. Below level 4 the ledger never checked that date.
The client also judged by its own clock, so one that was days slow took an old ID for a random one.

**Fix.** In history from below level 4 the search starts 15 hours before the date. An ID whose date has left the window, and which is not found, is sought in all of that history.
The fix of [G21](G21.md) then replaced the 15 hours with all of that history.

**Test.** `an_id_that_was_dated_ahead_at_level_3_is_still_found_when_its_date_draws_near` (deleted in 5f67beb5)
