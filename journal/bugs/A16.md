# A16: one stale slot loses a payment, and a lost log write with a power cut stops the cluster

**Status:** fixed

**How it showed.** With one superblock write lost, its twin garbled and the last block garbled, a replica forgot the block. With one
log write lost and the next pair destroyed, it was empty.

**Cause.** One slot with an older version was taken for proof that there was no newer one. And nothing but the lost write itself showed
where the log ended.

**Fix.** One slot is no longer proof: the replica then takes its head from the log, as if the pair were destroyed. The second end mark
(A2) is a write of its own, so it survives the loss of the first. A third slot for each version was considered. It would spare the cost
below, for one more write in each commit.

**Test.** `one_stale_slot_loses_no_entry`, `one_stale_slot_beside_an_erased_end_of_the_log_loses_no_entry`,
`a_lost_log_write_and_a_power_cut_stop_nothing`

**Cost.** Availability. One destroyed slot of the next pair, together with a torn or erased end of the log, now leaves a replica unsure
or empty, because the same bytes can mean an acknowledged batch. One such slot beside a destroyed spare pair leaves a replica empty, because a promise may be lost.
Since the fix of [A22](A22.md), both also take a fault on the stamp.

**Review.** The test of the stall fails if the second mark is ignored. The fix caused [A22](A22.md) and [A23](A23.md), which are fixed.
