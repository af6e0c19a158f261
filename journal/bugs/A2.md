# A2: zeroed sectors on two disks lose payments

**Status:** fixed

**How it showed.** Two holders had their main superblock slots and their last log blocks zeroed. With two replicas that never had the
payments they served a shorter ledger, and `recover` called that PROVEN.

**Cause.** Zeros were taken for the end of the log, because unused space is zeros too.

**Fix.** Every append writes two end marks after its blocks, the second in a write of its own. If the newest superblock may be lost,
only an intact mark, or an intact block of an abandoned view, shows where the log ends. Without one the replica is empty, and is no
witness for `recover`. While the end is not marked, every superblock goes to the spare file too. A pattern in all the space ahead of
the log was considered. It would cost less, but would not show how far a lost write went.

**Test.** `an_erased_end_of_the_log_is_not_taken_for_a_shorter_log`, `an_erased_end_of_the_log_proves_nothing_to_a_recovery`,
`no_zeroed_slots_and_log_blocks_make_a_replica_forget`

**Cost.** Speed: 8 KiB and one write more in each append, under the same flush: [about a tenth more bytes](../results/2027-01-02-cost-of-the-first-fixes.md) at the peak. Format: the marks and one byte of the
superblock, at every level; the level 2 release ignores both. Availability: a disk that has had no append since an earlier release, a
restore or a state transfer wrote it is empty if it loses the next pair of slots.

**Review.** Six processes under load were killed together nine times, mostly with garbled marks, between this release, the last and a mixture. Nothing was lost.
The last release's `verify`, `recover` and `restore --salvage` accept the disks, though its `recover` lists the marks as two damaged blocks.
