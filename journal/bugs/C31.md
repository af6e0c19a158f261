# C31: Python reads a query's time in seconds as 1970, and finds nothing

**Status:** fixed

**How it showed.** After `TooOld`, a bank must search for its payment. With `since` and `until` in seconds, as `int(time.time())` gives them, the search
for a payment that had run found nothing, and raised nothing. A feed was empty too, and `position_at` gave 0.

**Cause.** An integer is nanoseconds. Only `created_at` was checked for another unit.

**Fix.** Every time in a query is refused if it could be a present-day time in seconds, milliseconds or microseconds. Rust and Java take typed times,
and the command line takes no numbers, so there is no shared case.

**Test.** `test_a_query_with_a_time_in_seconds_milliseconds_or_microseconds_is_invalid`

**Cost.** None.

**Review.** Floats, dates, strings and numbers out of range raise an exception. Nothing was found.
