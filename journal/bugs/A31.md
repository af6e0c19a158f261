# A31: with three or five replicas, an old disk beside a fault on every other holder loses payments with no error

**Status:** fixed

**Since [one rule chooses the log](../log-choice.md).** The argument below assumed that the start must serve. It now waits until the operator runs `mendlog accept-log`, and the status says that
this is right only if no disk has been rolled back. The cost is that three replicas need that command whenever a replaced disk meets a restart of another replica.
`rule_3_three_replicas_wait_if_one_disk_is_old_and_another_is_empty`.
The rest of this page is from before that.

**How it showed.** It is what [A3](A3.md) leaves. Two of three replicas acknowledge a payment. One is rolled back, the other loses its
superblock or is emptied, and all three start. They served without the payment, and overwrote it if it was still intact.

**Cause.** A replica without a superblock reported no log, whatever its disk held. And two equal disks and an empty one also describe
a healthy cluster that has lost one disk.

**Fix.** At these sizes an empty replica now reports the best log that is left on its disk, and the candidate fetches it like any other
([how, and why that is safe](../../docs/design/start-up.md#a-lost-head)). An entry that was never acknowledged is kept too,
so nothing stalls as it did when the replica only waited.

What is left cannot be fixed, because no disk shows the payment:

1. Take three replicas with equal logs, and stop them. Replica 0 loses its superblock's files and its last log file, or all its files.
   They must serve: `make evaluation` requires it of its file faults, and the contract says that a replica on an empty directory rebuilds.
2. Take the same moment. Replica 2 stops, and 0 and 1 acknowledge a payment, as a majority must. Replica 1 is rolled back to that
   moment, and replica 0 loses the same files.
3. The disks are the same in both, byte for byte, and no process survives. So the second serves if the first does.

Stopping for a wholly blank directory alone would leave the evaluation's counts as they are. But three replicas would then need `recover`
after any replaced disk that meets one restart, and the same loss would remain with one file left. Six replicas have a third holder.

Two rarer forms have the same cause. The holder may lose its superblock and the last block of the payment's batch, which looks like a
torn append. Or it may lose the only record of the view that committed an older entry, which a rival entry then outranks.

**Test.** `a_payment_is_kept_if_one_holder_is_old_and_the_others_have_lost_their_superblocks`,
`a_holder_that_has_lost_its_superblock_still_reports_its_log_after_a_restart`,
`a_holder_that_has_lost_its_superblock_keeps_a_view_that_no_other_disk_remembers`,
`a_holder_that_has_lost_its_superblock_waits_for_a_log_that_it_cannot_read_at_first`. Still failing:
`known_bug_a31_three_replicas_wait_if_one_disk_is_old_and_another_is_empty` (deleted in 4ade8d25)

**Cost.** Only with three or five replicas. An empty replica reads the end of its log at each start, and waits ten seconds if that is
unreadable. A cold start waits if that log has a lost block among several uncommitted ones, as it does for any other holder.
A copy's disk that has lost its superblock now competes like one that has not: see [A14](A14.md), [A30](A30.md) and [A53](A53.md).
With three replicas and the same addresses it holds up a cold start until it is emptied, and the status does not name it.

**Review.** The proof holds: the contract lets an empty directory rebuild without condition. A deposed primary's tail stays dropped. A flipped
bit beside the payment lost it ([A44](A44.md)). A copy's disk with no superblock held up a cold start unnamed; the status now names one from other addresses.
