# C6: a time with a fraction and an offset is read as UTC

**Status:** fixed

**How it showed.** `lookup --since` missed a payment, and one ID with two spellings of the same date was paid twice.

**Cause.** The parser stopped reading the fraction at `+`, and ignored the rest.

**Fix.** Every flag and column uses chrono's RFC 3339 parser. A time with no offset is still UTC, and a date is still the start of
that day. The libraries take typed times, and parse none.

**Test.** `every_spelling_of_a_moment_is_read_as_that_moment`

**Cost.** None.

**Review.** The change was read for siblings, and its scripts were run again. Nothing was found.
