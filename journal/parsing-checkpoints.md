# Parsing a checkpoint before relying on it

**The problem.** [L1](bugs/L1.md) made checkpoints with the right hashes that nobody could load. Every check passed them, and history could be pruned behind them.

| Option | Verdict, by reading. None was measured |
|---|---|
| Load each base checkpoint | The strongest check, but it needs a second ledger in memory |
| Parse as the snapshot is written | It needs no reads, but a failure would stop checkpoints on every replica at once |
| Parse a piece at a time, in the archive's read-back | Chosen. Pruning already waits for the read-back, which is paced and off the payment's path |

The read-back calls the loader's own readers on each piece, and keeps nothing. `verify`, `archive verify` and a plan do the same, and a plan falls back to
an earlier checkpoint. A table that is intact and does not parse gets a flaw of its own and a warning in the status, and no repair.

**A wrong guess.** The change made `one_download_before_pruning_serves_every_replica_and_still_finds_damage` fail, with 733 blocks against a limit of 720.
We first thought that parsing was counted as a download. Counting by pass showed an older waste, which new timing had pushed over the limit. Just after it
pruned an epoch, a replica still believed that it "would prune", began to recheck the next epoch, and threw that work away: up to 144 blocks for an epoch of 72.
The pruner now remembers which epoch it wanted. The test is unchanged.

**Below level 4** a snapshot has no pieces, and at first only the offline tools parsed it. Pruning could have waited for the raise, but disks would then fill. Instead the
loader has a mode that reads each account and hold, and drops it. That costs one more paced read of the snapshot and the account tables in each read-back.

**The test** needed a writer whose output the reader refuses, with no hook in the product. `no_history_is_pruned_behind_a_checkpoint_that_cannot_be_parsed` forges a checkpoint
that loads, in which a bank has written in a future epoch. The bank's next request puts its epochs out of order in every later snapshot.
The test found a second fault. Pruning stopped, but the status gave no warning: the base checkpoint had been replaced before its read-back, and damage to a table that is no longer in use was dropped.
An unparsable table is now always reported.

**Its gaps.** Rules between pieces, such as an account's held amount against its holds, are not checked.
