# S652: the Python and Java clients give a position for a time that has not come

**Status:** open

It is what is left of [U28](U28.md). For a time more than a few seconds ahead, `GetLogPosition` gives the end of the log, which marks its answer as [not final](../final-times.md#a-time-in-the-future).
Python's `position_at` and Java's `positionAt` return the position and drop that mark. The Rust client and the commands fail, and Go's callers see both fields.

**The fix** is to fail with `Invalid` unless `position_at_time` is below `position`. Java's `FirstIds` must then make the plain call, as Rust's does with `position_so_far`.

Test: `test_known_bug_s652_the_position_at_a_time_that_has_not_come_is_invalid`.
