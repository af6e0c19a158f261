# A50: `recover` keeps the payment of a copy that extends an idle cluster's log

**Status:** fixed

**How it showed.** With the disks of [A30](A30.md), the plan kept the copy's log, and said PROVEN.

**Cause.** That of A30.

**Fix.** A survey carries the disk's note of environments. A plan is refused if the end of its log is only on disks whose last environment at least
as many disks deny as know. A copy with the same addresses and CA remains, as A30.

**Test.** `rule_17_a_recovery_does_not_keep_the_payment_of_a_copy_that_extends_the_log`,
`rule_17_a_recovery_keeps_a_payment_from_after_a_change_of_addresses`

**Cost.** Survey files must be made by this release. If half the surviving disks or more missed a change of addresses, the operator must delete two files,
as the error says.

**Review.** By reading. `restore --salvage` refuses in the same way, but advised leaving the disks out, which could give up real payments. It now gives both remedies.
