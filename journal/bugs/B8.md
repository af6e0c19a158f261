# B8: the time that `mendlog log` prints for an entry misses that entry

**Status:** fixed

**How it showed.** Given the time of the last good payment, `restore --to-time` gave that payment up. `position-at` and `statement
--until` missed it too.

**Cause.** Times were printed to the millisecond, and entries have nanoseconds.

**Fix.** Every time is printed to the nanosecond. Treating a bound as including all of its last digit was rejected: it would keep
a bad entry from the same millisecond.

**Test.** `the_time_that_the_log_prints_for_an_entry_names_that_entry`

**Cost.** Printed times are six digits longer, also in the CSV of `cycle export`.

**Review.** The change was read for siblings, and its scripts were run again. Nothing was found.
