# A56: after two changes of addresses, four replicas with their own disks may not start

**Status:** open, tried and failed

**How it showed.** In the review of [A30](A30.md), whose fix causes it. Two replicas are down while the others change `--peers` or the CA, and take payments. The
settings change again, and those two start with two of the others. No disk is old, yet no view forms, which breaks "any four replicas keep serving".
One change can do the same if the only holder's note is stale and its superblock does not show that: both are from before the change, a sector of a copy's note has landed on it, or the replica ran an earlier release during the change while its peers were rebuilt.

**Cause.** Two disks have a longer log from an environment that the other two deny.

**Fix.** None is possible while A30 stays fixed: those are the bytes and settings of two real disks beside two of a copy, which must not win. A stall is better than
a false payment, so that fix stays. [A54](A54.md), [A55](A55.md), [A58](A58.md) and [A95](A95.md) removed four ways to get here. Nothing is lost, and the status says what to do.

**Test.** `known_bug_a56_four_replicas_start_although_two_missed_two_changes_of_addresses`

**Cost.** None.

**Tried again.** Logging each change does not help, since a copy logs its own. Trusting a disk whose machine's watermark has its log would let in a copy's payments if its founding directory came with it.
`rule_17_after_two_changes_of_addresses_the_operator_can_keep_the_longer_log_or_leave_it_out` builds both histories from the same disks. The status names the cause in each, and both ways out work.

**Machine IDs do not end it.** Trusting every listed machine was rejected by reading: an image that ran under the same names with another CA is listed too, and only its environment tells it apart.
