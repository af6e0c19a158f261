# A103: a copy with no payment of its own drops a real one if fewer than three holders start

**Status:** open, untouched

**How it showed.** In the review of [A85](A85.md). Four replicas acknowledged the first payment since a copy was made at the same addresses, and the power failed before any
superblock recorded that commit. Two of them started, with one that had been down and one on the copy's disk. The view dropped the payment.

**Cause.** [A53](A53.md)'s fix keeps a tail only if three replicas hold it. Four that start need include only two holders, and only one if the copy's disk replaced another.

**Fix.** None yet. Keeping any intact tail that follows the best log would lose nothing, but would bring back more entries that were never acknowledged.

**Test.** `known_bug_a103_a_copy_with_nothing_of_its_own_drops_no_payment_when_four_start`

**Cost.** None.
