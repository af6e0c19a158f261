# A85: `recover` and a salvage drop a payment that only a copy's later view lacks, and claim a proof

**Status:** fixed

**How it showed.** In the review of [A53](A53.md), on the same disks: five held an acknowledged payment that none yet showed to be committed, and the sixth was from a
copy at the same addresses, with a later view and no payment. `recover` dropped the payment as proven, and `restore --salvage` said that nothing was lost.

**Cause.** A53's first fix changed only the view change. A plan still ranked the copy's log first. It then kept a tail only if three disks held it.

**Fix.** Every commit is now on four superblocks before it is acknowledged ([A53](A53.md)), and a plan drops nothing that any disk knows to be committed.
For what an earlier release has acknowledged, the plan keeps whatever follows the best log if three disks hold more, or if fewer than three have installed that log's view.
Those that hold more than can be kept are not witnesses. Beside such a release, a copy with a payment of its own is [A163](A163.md).

**Test.** `a_recovery_keeps_a_payment_on_two_disks_that_a_copys_later_view_lacks`, `a_recovery_keeps_a_payment_that_only_a_copys_later_view_lacks`,
`a_salvage_keeps_a_payment_that_only_a_copys_later_view_lacks`, `a_copys_later_view_does_not_prove_that_a_damaged_payment_was_never_acknowledged`,
`a_recovery_refuses_a_copy_whose_payment_would_replace_the_first_after_a_pause`

**Cost.** A plan may keep an entry that was never acknowledged, or lack a proof if that entry is damaged on every disk.

**Review.** The plan kept a copy's uncommitted payment: [A105](A105.md).
