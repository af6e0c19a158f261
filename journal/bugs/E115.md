# E115: one old disk of three stopped the cluster, and the status blamed a sound replica

**Status:** fixed; the start still waits, and one command ends that

**Since [one rule chooses the log](../log-choice.md).** The exceptions below are deleted, so this start waits at every level: two logs stand, and they conflict. The status no longer blames the sound
replica, and `mendlog accept-log` ends the wait with nothing lost. `rule_8_one_old_disk_of_three_that_follows_a_deposed_primary_waits_and_loses_nothing`.
The rest of this page is from before that.

**How it showed.** Seed 723000020000826, with three replicas, after the fix of [A163](A163.md). A new primary committed payments, was rolled back, and followed the old primary, which had yet to notice.
No view formed again.

**Cause.** Those two were a majority that held an entry which the later view had dropped. So every candidate took the third replica for a copy.

**Fix.** A holder whose own log has reached level 3 refuses only if one more than a bare majority of three or five lack their entries. No earlier release can have acknowledged them.
The level that peers claim is not used, since a copy may have been raised. At any level, a process that led the holders' view and saw its start committed does not refuse:
it knows what was acknowledged. Six replicas are unchanged.

Before level 3 the wait remains if that primary has restarted. The disks then look just like those of A163's test with three replicas, in which going on loses a payment.

**Test.** `rule_17_one_old_disk_of_three_does_not_make_the_latest_view_a_copy` (deleted in 82006f45), `rule_17_one_old_disk_of_three_does_not_stop_a_ledger_that_has_been_raised` (deleted in 82006f45),
`rule_17_one_old_disk_of_three_does_not_stop_a_deposed_primary_that_has_not_restarted` (deleted in 82006f45), `rule_17_a_copy_of_three_that_has_been_raised_is_still_refused`.
Still failing: `known_bug_e115_one_old_disk_of_three_does_not_stop_a_ledger_at_level_2` (deleted in 82006f45)

**Cost.** With three or five replicas at level 3, a payment is kept from a copy's disk only by the records of its commit. An unreleased build that wrote none is no longer covered by A163's check.

**Review.** No payment was lost to a copy's disk among three or five: at level 3 with each candidate, or at level 2 beside a primary that stayed up and near or distant backups of the previous release.
