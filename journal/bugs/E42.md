# E42: a flood of invalid calls is read at full speed

**Status:** fixed

**How it showed.** In the row `unread_errors_of_unknown_methods` of `make attacks`, both client threads were busy for the whole ten seconds, and the
honest bank's p99 was three times that of `status_flood`.

**Cause.** Only a call that was refused on arrival counted against its bank's rate of control frames. One that was admitted, and then
found invalid or unknown, cost the bank nothing.

**Fix.** Every call that the metrics count as the caller's mistake is charged in the same way, and more if its headers are large.

**Test.** `a_bank_whose_calls_keep_failing_is_read_more_slowly`, `a_refused_call_is_charged_once_and_by_the_size_of_its_headers`.
In a debug build the row now takes a third of the processor time. It missed the limit on p99 until the fix of [D23](D23.md).

**Cost.** A bank with over 2,000 invalid calls a second at one replica is read more slowly there.

**Review.** The second test fails if the headers are not charged. Ten kinds of bad call were pipelined over HTTP/1.1 at a real replica, and none was answered
faster than 2,000 a second. Three levelled off just below that. The machine was busy, so the slower rates prove little.
