# B71: old disks are never noticed if they start from a block that the real cluster dropped

**Status:** fixed

**How it showed.** Found in review of [B40](B40.md). The disks were copied after a power cut, when one had an uncommitted block. The real cluster started without
that block, and went on. Later the copies were started, and kept it. They called the store `forked`, and took payments for good, on a ledger that lacked acknowledged ones.

**Cause.** The audit and the first look asked only whether the store continues the very end of the log of the cold start.

**Fix.** They also look for a log that parts from it at or after the furthest commit point that any replica knew of at the start, or that a majority's logs show. One that parts earlier cannot
come from an earlier start of these disks, and halts nothing. The audit reads more only from a store in which it has already found a foreign object.

**Test.** `old_disks_are_noticed_even_if_they_start_from_a_block_that_the_real_cluster_dropped`, `old_disks_whose_heads_differ_serve_nothing_beside_a_quick_store` (deleted in c1457914),
`a_copys_log_that_parts_before_the_commit_point_does_not_halt_a_cold_start` (deleted in c1457914)

**Cost.** A copy of such disks that writes to the real store halts the real cluster's start in this case too. The way out is the same.

**Review.** It held. No halt came of power cuts that left a tail on one to three disks, kept or dropped, or of one replica whose wrong store parts from the tail.
Old disks halted in all of 96 more starts: the tail kept or dropped on either side, a store that was late or not, and a real log of up to two epochs.
