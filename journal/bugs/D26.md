# D26: floods that are in flight together still stall every bank

**Status:** fixed

**How it showed.** In the review of [D22](D22.md), whose test sends one request at a time. With the flushes behind, 30 banks that each had one full request in flight filled the open
segment, and another bank's payment failed.

**Cause.** Requests that were already queued when the room became short were not counted against it. And a bank's first request was never held back, however large.

**Fix.** The queue is checked again when the room becomes short, and a request counts at its size in the log. A first request is exempt only if it has up to 256 transfers, or is larger than a whole share, as it can be
in a ledger's first few segments. Without that last rule, the overloaded cluster of [D16](D16.md) kept 0.86 of its peak. Enough banks with one small request each can still
use up the room, which is plain overload.

**Test.** `floods_that_are_all_in_flight_at_once_do_not_stop_another_banks_payments`,
`a_new_primary_that_has_little_room_left_holds_back_floods_that_are_in_flight_at_once`

**Cost.** When the flushes are behind, large requests wait a little sooner. What that costs under overload with full-sized segments was not measured. Those that were queued may wait up to twice as long before they are refused.

**Review.** A share was measured from the room that was left when the shortage was noticed. If that was late, as on a new primary, large requests were exempt, and stalled every bank.
It is now a sixteenth of the open segment, which no request exceeds once segments have their default size.
The largest request is under half of such a share. A third review attacked it in the simulator, with the flushes stopped. Expiries were not held back, which is fixed ([C33](C33.md)).
Banks that took turns to send ever smaller requests left room for 243 single payments if they were two, 59 if five, and one if eight or more. Each at most halves the room, so that is the overload described above.
That breaks no promise: the guarantees are about one bank, and with the flushes stopped, single payments alone fill the same room after a few thousand.
