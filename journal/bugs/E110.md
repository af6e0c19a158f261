# E110: with no superblock, a damaged hash lost the last batch although its entries were intact

**Status:** fixed

**How it showed.** In the review of [E106](E106.md). One wrong byte in the last block's hash was enough, in the log or in the overflow area.
Every holder of the payment must be faulty: two disks of three, three of five, or four of six. If one of them was old, a plan said that it was proven if no disk is old,
and three replicas served without the payment. Six replicas waited. With no old disk the plan dropped the payment too, but said that nothing was proven.

**Cause.** A block was rebuilt only to match a known hash, and nothing but its own header names a last block.

**Fix.** The hash is computed from the entries, whose checksums cover the ledger and the index, if the parent is known. It is if the header names it, or if one view wrote both blocks.
A plan also takes the commit point for the parent, if no other block has that place and no disk shows a view after the block's. A plan that still cannot place a better log's last block proves nothing.
An empty replica that cannot work out the hash reports the likeliest. If that is wrong, a cold start waits, unless another replica has that log, it is known to be committed, or the other four of five have their superblocks.
Those four lack an acknowledged payment only if two of them are old.

**Test.** `a_cold_start_keeps_or_waits_for_a_last_block_whose_hash_is_destroyed`, `the_offline_tools_keep_a_last_block_whose_hash_is_destroyed`,
`a_batch_is_not_dropped_from_a_disk_that_has_no_header_left`, `nothing_is_proven_beside_a_better_log_whose_last_hash_cannot_be_worked_out`,
`six_replicas_wait_for_a_payment_with_no_hash_and_a_recovery_keeps_it`, `a_destroyed_header_does_not_hold_up_replicas_that_have_the_batch_but_not_its_commit`

**Cost.** With three or five replicas, such a cold start can need `recover`, even if the batch was never acknowledged. An empty replica keeps up to 48 MiB of garbled blocks in memory.

**Review.** Power cuts under load with torn writes, also beside a wiped disk or a lost superblock, caused no new stall. The fix caused [E113](E113.md) and [E114](E114.md).
