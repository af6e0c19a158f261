# T1: a failed flush, a restart and a power cut lose a payment

**Status:** fixed

**Found by** an independent test of lying disks, by a model.

**How it showed.** A flush of the log failed, and the replicas were restarted before they had tried again. They acknowledged the payment, and a later
power cut lost it. It showed in five runs of five, with one, three and six replicas.

**Cause.** After a failed flush, Linux may keep the pages in its cache and mark them clean. A running replica knew that, and wrote them again. A new process
read the batch beyond its recorded head, flushed, which now succeeded, and adopted it. An interrupted repair was finished in the same way. The simulator's
failed flush never left a write that could be read and not saved.

**Fix.** A start writes again what it adopts from the last write to the log, through a repair file so that a power cut cannot destroy it. It also writes
again every block of an interrupted repair. The superblock was already written anew before a replica acted.

The first fix missed `recover` and a resumed `restore`, which skipped every log block that read back (W20, found by an independent test of the fix). They now write those again too.
It also read the blocks a second time, and passed over any whose read failed (W24, from the same test). A start now writes the very blocks that it adopted,
as `case_6_reads_that_fail_during_a_start_leave_no_adopted_block_in_the_cache_alone` checks.

**Not changed.** Blocks that were being fetched into blank places are still only flushed. Losing those is a lost write on one disk, of blocks that a peer has.

**Test.** `case_6_a_new_process_writes_again_what_its_predecessor_failed_to_flush`, `case_6_a_recovery_writes_again_what_the_replicas_failed_to_flush` and
`case_6_a_new_process_writes_again_a_repair_that_its_predecessor_failed_to_flush`

**Cost.** Two more writes and flushes at a start that finds an unrecorded batch. A plan writes twice more the log that it finds already in place. Nothing on the payment's path.
