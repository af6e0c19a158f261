# A14: one staging disk keeps five healthy replicas from forming a view

**Status:** fixed

**How it showed.** In a cold start with one disk from a copy, no view formed. Either the copy had a later view and a shorter log,
or the real cluster had the later view and the copy one more payment. In the second case `recover` kept that payment.

**Cause.** One log was a prefix of the other, so no hash differed. The best report was shorter than a voter's commit point, and
the candidate waited for ever.

**Fix.** A report that outranks three others, and is shorter than their commit points, does not compete. Its disk has committed
nothing of its own, and rejoins as an old one would. A replica stops if four peers have installed a later view without what its
disk has committed, and no peer has a later log with it. `recover` refuses such a disk.

**Test.** `a_recovery_does_not_keep_a_copys_payment_that_a_later_view_lacks`,
`rule_17_a_copys_later_view_with_a_shorter_log_does_not_hold_up_a_cold_start`,
`rule_17_a_copys_payment_in_an_earlier_view_does_not_hold_up_a_cold_start`

**Cost.** None.
