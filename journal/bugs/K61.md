# K61: ten banks' overdue holds stop payments while the flushes have stopped

**Status:** fixed

**Found by** a review of the known limits, by a model.

**How it showed.** With a lone replica's flushes stalled, 30,000 holds of each of ten banks fell due. Another bank's payment then timed out.

**Cause.** Each bank's expiries got a share of the room that was left, and then a ration without end. Nothing bounded their sum. See [C35](C35.md).

**Fix.** Once half of the room has gone, the ration stops, and only banks that have had under a batch of expiries get more. No expiry takes the last 32nd. Keeping an eighth made an eleventh bank's holds late.

**Test.** `ten_banks_expiries_stop_no_payment_while_the_flushes_are_behind`, `seventy_banks_expiries_stop_no_payment_while_the_flushes_are_behind`

**Cost.** Those backlogs wait for the flush. If it never comes, payments too use up the room in the end.
