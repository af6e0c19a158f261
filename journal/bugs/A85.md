# A85: `recover` and a salvage drop a payment that only a copy's later view lacks, and claim a proof

**Status:** open, partly fixed

**How it showed.** In the review of [A53](A53.md), on the same disks: five held an acknowledged payment that none yet showed to be committed, and the sixth was from a
copy at the same addresses, with a later view and no payment. `recover` dropped the payment as proven, and `restore --salvage` said that nothing was lost.

**Cause.** A53's fix changed only the view change. A plan still ranked the copy's log first.

**Fix.** If three disks have committed all of the best log and hold more, the plan keeps more too. Those that hold more than can be kept are not witnesses.
A copy with a payment of its own is what remains of A53, for a plan as for a view change.
If only one or two holders survive, the plan still drops the payment, and can claim a proof: see [A103](A103.md).

**Test.** `a_recovery_keeps_a_payment_that_only_a_copys_later_view_lacks`, `a_salvage_keeps_a_payment_that_only_a_copys_later_view_lacks`,
`a_copys_later_view_does_not_prove_that_a_damaged_payment_was_never_acknowledged`. Still failing:
`known_bug_a85_a_recovery_keeps_a_payment_on_two_disks_that_a_copys_later_view_lacks`

**Cost.** A plan may keep an entry that was never acknowledged, or lack a proof if that entry is damaged on every disk.

**Review.** With two of the five holders left beside the copy's disk, the plan dropped the intact payment as proven. A cold start does likewise: [A103](A103.md).
