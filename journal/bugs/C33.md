# C33: one bank's expiring holds still stall every bank

**Status:** fixed

**How it showed.** In the review of [D26](D26.md), in the simulator. With the flushes behind, one bank's 100,000 holds fell due. Their expiries filled the open segment,
and another bank's payment failed.

**Cause.** Only requests were held back near a stall. The primary logs expiries itself, and a bank can have two million fall due at once, which is about two segments.

**Fix.** Near a stall, each bank's expiries have a share of the room. The primary logs 64 every 50 ms for all the banks that have used theirs.

**Test.** `one_banks_expiries_do_not_stop_another_banks_payments_while_the_flushes_are_behind`

**Cost.** While the flushes are behind, a bank's backlog of over about 30,000 expiries waits for them a little sooner than it would have.

**Review.** At first all banks had one share between them, so one bank's backlog made the others' holds late. That is fixed ([C35](C35.md)). The planted bug was applied, and is caught.
