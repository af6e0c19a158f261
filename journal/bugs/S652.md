# S652: the Python and Java clients give a position for a time that has not come

**Status:** fixed

It is what is left of [U28](U28.md). For a time more than a few seconds ahead, `GetLogPosition` gives the end of the log, which marks its answer as [not final](../final-times.md#a-time-in-the-future).
Python's `position_at` and Java's `positionAt` returned the position and dropped that mark. The Rust client and the commands fail, and Go's callers see both fields.

**Fix.** Both fail with `Invalid` unless `position_at_time` is below `position`. Java's `FirstIds` makes the plain call, as Rust's does.

**Tests.** Python's `test_the_position_at_a_time_that_has_not_come_is_invalid`, which was an expected failure before, and Java's `thePositionAtATimeThatHasNotComeIsInvalid`.
