# C30: Python says that nothing ran after a final error, although an earlier attempt may have

**Status:** fixed

**How it showed.** Found by reading, beside C2. A write got `UNAVAILABLE` at one replica and `FAILED_PRECONDITION` at the next,
and raised `Precondition`, which says that nothing ran.

**Cause.** Only `Unavailable` and `Denied` were turned into `OutcomeUnknown`.

**Fix.** Every error but `Invalid` is, as in Rust and Java.

**Test.** `test_a_final_error_says_nothing_of_an_earlier_attempt`

**Cost.** None.

**Review.** The change and its test were read for siblings and races, and the client's tests were run. Nothing was found.
