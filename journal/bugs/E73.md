# E73: three replicas cannot mend their superblocks if a fourth restarts

**Status:** open, proved impossible

**How it showed.** Three replicas lost every copy of their superblocks, and a fourth restarted before any had caught up. No view formed, although three disks were sound. The Convergent guarantee says that any sectors are mended.

**Cause.** A replica with no superblock does not know what it promised, so it counts as empty. The replica that restarted may have an old disk.

**Fix.** None is possible. If that disk is old, a payment that it and the three acknowledged is on neither of the other two, and a view would drop it. The replicas see the same in both cases,
and one old disk must be survived whatever else happens. `mendlog recover` lets the operator vouch for the disks.
Superblocks that were only unreadable for a while used to end the same way, which is fixed ([E95](E95.md)).

**Test.** `known_bug_e73_three_replicas_mend_their_superblocks_although_a_fourth_restarts`

**Cost.** None.

**Review.** The proof holds for superblocks that are gone for good. The untried part was tried, and is E95.

**Tried again.** Three other kinds of evidence were considered. The three logs may be intact up to their end marks, but so is that of a disk whose rebuild stopped halfway, and only the superblock tells the two apart.
A watermark lacks the last 50 ms. `mendlog accept-log` would take the same word as `recover` does, without listing what is given up. So the wait stays.
The status now names the replicas that count as empty, here and in [A177](A177.md). `three_lost_superblocks_beside_a_restart_are_named_and_a_recovery_loses_nothing` follows its advice.
