# A14: one staging disk keeps five healthy replicas from forming a view

**Status:** open, partly fixed

**How it showed.** In a cold start with one disk from a copy, no view formed. Either the copy had a later view and a shorter log,
or the real cluster had the later view and the copy one more payment. In the second case `recover` kept that payment.

**Cause.** One log was a prefix of the other, so no hash differed. The best report was shorter than a voter's commit point, and
the candidate waited for ever.

**Fix.** A report that outranks three others, and is shorter than their commit points, does not compete. Its disk has committed
nothing of its own, and rejoins as an old one would. A replica stops if four peers have installed a later view without what its
disk has committed, and no peer has a later log with it. `recover` refuses such a disk.

A copy that has pruned still holds up a cold start while the archive or another replica is down. Its disk then looks like the last
holder of entries that old disks have lost, so stopping it could lose them. It would take the identity that [A30](A30.md) needs.

**Test.** `a_recovery_does_not_keep_a_copys_payment_that_a_later_view_lacks`,
`rule_17_a_copys_later_view_with_a_shorter_log_does_not_hold_up_a_cold_start`,
`rule_17_a_copys_payment_in_an_earlier_view_does_not_hold_up_a_cold_start`,
`known_bug_a14_five_replicas_start_beside_a_pruned_copy_while_the_archive_is_down`

**Cost.** None.

**Review.** Both scripts pass. The page said "fixed" although the pruned copy remains, so that now has an expected failure.
