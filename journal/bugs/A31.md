# A31: with three or five replicas, an old disk beside a fault on every other holder loses payments with no error

**Status:** open, tried and failed

**How it showed.** It is what [A3](A3.md) leaves. Two of three replicas acknowledge a payment. One is rolled back, the other is
emptied, and all three start. They serve without the payment.

**Cause.** Two equal disks and an empty one also describe a healthy cluster that has lost one disk.

**Fix.** Always demanding one more than a majority was tried. Three replicas then needed `mendlog recover` after any restart with
one lost superblock, or one damaged entry that was never acknowledged, and `make evaluation` requires them to recover from both
unaided.

A narrower rule was tried too: a replica without a superblock did not join while its log went beyond those of its restarted peers.
That saved the payment whose bytes were intact, with `mendlog recover`. But 2 of 500 random runs at three replicas then stalled,
because an entry that was never acknowledged looks the same. Either rule needs a decision that three replicas may stop for one damaged disk.

**Test.** `known_bug_a31_three_replicas_wait_if_one_disk_is_old_and_another_is_empty`,
`known_bug_a31_three_replicas_wait_if_one_disk_is_old_and_another_has_lost_its_superblock`

**Cost.** None.

**Review.** It is hard, not impossible: waiting is always safe, and only costs availability. It is also wider than first written. If the
holder has lost only its superblock, its log still has the payment intact, and is overwritten.
