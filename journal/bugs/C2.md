# C2: Python's `close()` reports payments that moved money as never sent

**Status:** fixed

**How it showed.** A client was closed while commits stalled. 268 of the 317 payments that raised `Unavailable` were in the log.

**Cause.** A waiting write asks for its replica's status. On a closed channel that raises `ValueError`, whose handler did not
record that the write had been sent.

**Fix.** The handler records it, so the caller gets `OutcomeUnknown`. A call that begins after `close()` still gets `Unavailable`.
The Java client already did this, and the Rust client has no `close`.

**Test.** `test_a_payment_in_flight_when_the_client_is_closed_has_an_unknown_outcome`

**Cost.** None.

**Review.** The change and its test were read for siblings and races, and the client's tests were run. Nothing was found.
