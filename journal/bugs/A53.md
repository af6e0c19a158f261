# A53: a copy at the same addresses drops a payment that no disk yet shows to be committed

**Status:** open, partly fixed

**How it showed.** In the review of [A30](A30.md). A copy with the same addresses and CA rehearsed failovers, and took no payment. The real cluster acknowledged
its first payment since the copy was made, and lost power before any superblock recorded that commit. One of the copy's disks joined the cold start,
and the payment was dropped, although five disks held it.

**Cause.** The copy's log had the later view. [A14](A14.md)'s fix sets such a log aside only if it is shorter than the others' commit points.

**Fix.** If three replicas have committed all of the best log and hold more, the view starts from the best of theirs. That loses no acknowledged entry.

With fewer holders it does not: see [A103](A103.md). What also remains is such a copy with a payment of its own, which takes the real one's place. The window is the same: about 100 ms after the first commit since
the copy was made. If three real disks hold the payment, no fix is possible: they are those of a cluster whose later view rightly dropped an unacknowledged
entry and committed another, with one old disk. With four or five holders that is not proved. Refusing a log that lacks a majority's common head was
considered, and not built: replicas that were copying a view's log can share a head that a later view rightly drops, so a healthy cluster could stall.
Next, compare only if the head's last block is of the holders' own log view, which reports do not yet say.

**Test.** `rule_17_a_copy_at_the_same_addresses_with_nothing_of_its_own_drops_no_payment`,
`known_bug_a53_a_copy_at_the_same_addresses_with_a_payment_of_its_own_drops_no_payment`

**Cost.** A cold start can bring back an entry that was never acknowledged and that a later, idle view had dropped, if three disks still hold it. If it is
damaged on all three, no view forms until `recover` is run, where one formed before. Those disks could as well be three holders of a payment beside three of a copy's.
`rule_17_a_dropped_tail_that_is_damaged_on_its_three_holders_needs_a_recovery`

**Review.** Cold starts with a dropped tail on three disks, one of them old, and with damaged, full and vouching disks lost and contradicted nothing that was
acknowledged. They showed the costs above. `recover` and a salvage still dropped the payment: [A85](A85.md).
