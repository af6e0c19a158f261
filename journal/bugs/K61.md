# K61: ten banks' overdue holds stop payments while the flushes have stopped

**Status:** open

**Found by** a review of the known limits, by a model.

**How it shows.** With the primary's flushes stalled, 30,000 holds of each of ten banks fall due. Another bank's payment then times out.

**Cause.** Each bank's expiries get a share of the room that is left, and ten shares use it up. See [C35](C35.md), which tried smaller shares.

**A fix, not yet tried.** Bound the unflushed expiries of all banks together, or resign.

**Test.** `known_bug_k61_ten_banks_expiries_stop_no_payment_while_the_flushes_are_behind`
