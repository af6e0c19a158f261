# E74: a look-up of an old hold gets `UNAVAILABLE` although the archive answers

**Status:** open, untouched

**How it showed.** In the simulator, with 100 ms for each read of the archive. The first look-up of a hold that had been open for many archived epochs was refused, and a later one was answered.
The README had this as a limit that breaks no promise, but P89 allows `UNAVAILABLE` only while no store answers. Long pages of old statements are said to do the same, which no test shows.

**Cause.** The closing entry is searched for in one epoch after another, and the call ends after 4 s. The next call gets further, as far as the cache has kept what was read.

**Fix.** None was tried. No answer is wrong. Searching the epochs in parallel would raise the limit, and an index of closing entries would remove it, at the cost of a format.
A statement could return a shorter page when its time is nearly up.

**Test.** `known_bug_e74_a_hold_that_was_open_for_many_archived_epochs_is_found_in_one_call`

**Cost.** None.
