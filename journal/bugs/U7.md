# U7: the commands deny transfers that exist

**Status:** fixed

**Found by** an independent test of the clients, by a model.

**How it showed.** `return` with a post's position and its hold's ID or sender, and `void` of an old closed hold, exited with 4.

**Cause.** They compared only the post's own ID, and searched only the window.

**Fix.** `return` also compares the hold's ID and sender. `post` and `void` search the archive before they say that there is no such hold.

**Test.** `the_commands_say_what_became_of_a_payment_from_before_the_window`.

**Cost, and what is left.** A mistyped ID may cost a search of the archive.

# U7 (0.6.0): a search by time misses a payment that was made while the clocks disagreed

**Status:** fixed

**Found by** an independent test on real processes, by a model.

**How it showed.** A payment with a version 7 ID and no `created_at` was accepted after an `AllowDates`. A search from an hour before the ID's date did not find it.

**Cause.** Only `created_at` made an entry count as logged until its date.

**Fix.** The date in the ID counts too, if an `AllowDates` covers it. An ID with any later date is kept for good, and needs no search.

**Test.** `a_date_is_allowed_only_as_far_as_the_clocks_leave_possible_and_the_logs_time_stays` now pays with such an ID too.

**Cost, and what is left.** None.
