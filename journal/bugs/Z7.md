# Z7: a feed could not be read as plain JSON

**Status:** fixed

**Found by** a review of the manual, by a model.

**How it showed.** The README says that any call works as JSON. `ReadLog` answered "method not found", unless the caller used Connect's framing, which the manual left out.

**Cause.** Plain JSON has no streams.

**Fix.** `GetLogPage` gives one message of a feed. A plain JSON call of either stream is served by its unary form, so `StreamTransfers` works too.

**Test.** `a_feed_is_read_in_pages_of_plain_json_and_resumed_after_a_restore`
