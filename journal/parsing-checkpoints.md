# Parsing a checkpoint before relying on it

**A draft, and not in the product.** The code is in [parsing-checkpoints.patch](parsing-checkpoints.patch). Delete the patch when it is applied.

**The problem.** [L1](bugs/L1.md) made checkpoints with the right hashes that nobody could load. Every check passed them, and history could be pruned behind them.

| Option | Verdict, by reading. None was measured |
|---|---|
| Load each base checkpoint | The strongest check, but it needs a second ledger in memory |
| Parse as the snapshot is written | It needs no reads, but a failure would stop checkpoints on every replica at once |
| Parse a piece at a time, in the archive's read-back | Chosen. Pruning already waits for the read-back, which is paced and off the payment's path |

The draft calls the loader's own readers on each piece, and keeps nothing. `verify`, `archive verify` and a plan do the same. A table that is intact and
does not parse gets a flaw of its own and a warning in the status, and no repair.

**Its gaps.** Rules between pieces, such as an account's held amount against its holds, are not checked. Below level 4 a snapshot has no pieces, so only the
offline tools parse it. No test yet shows that pruning stops, or that the repair does not begin.
