# C33: one bank's expiring holds still stall every bank

**Status:** fixed

**How it showed.** In the review of [D26](D26.md), in the simulator. With the flushes behind, one bank's 100,000 holds fell due. Their expiries filled the open segment,
and another bank's payment failed.

**Cause.** Only requests were held back near a stall. The primary logs expiries itself, and a bank can have two million fall due at once, which is about two segments.

**Fix.** Near a stall, expiries have one share of the room, as a bank has. After that the primary logs 64 every 50 ms. Banks take turns within those, so other banks'
holds still expire on time, unless together they have over about a thousand a second.

**Test.** `one_banks_expiries_do_not_stop_another_banks_payments_while_the_flushes_are_behind`

**Cost.** While the flushes are behind, a backlog of over about 50,000 expiries waits for them a little sooner than it would have.
