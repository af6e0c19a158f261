# D13: a flood of requests with 999 transfers still stalled every bank

**Status:** fixed

**How it showed.** Found in review of D7, in the simulator. With the flushes behind, one bank's requests of 999 filled the open segment,
and another bank's payment failed.

**Cause.** The primary held back only requests of 1,000 or more, and a bank chooses the size.

**Fix.** Near a stall, each bank may use only a quarter of the room that was left, in requests of any size. Several banks
that flooded together could still use all of it: [D22](D22.md).

**Test.** `a_flood_of_smaller_requests_does_not_stop_another_banks_payments_either`

**Cost.** When the disk cannot keep up, a bank that sends a sixteenth of a segment more waits a little before the others would.
