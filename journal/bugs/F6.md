# F6: full batches take more memory than the budget allows

**Status:** fixed

**How it showed.** docs/sizing.md gave 427 MiB, of a budget of 687, for a million accounts and 28 million entries in full batches. That load took 838 MiB,
and 850 at 2245b39e. With one replica down, 110 million entries took 946 and 1,099 MiB, of a budget of about 850. `checks/figures.py` shows it.

**Cause.** Receipts came after that measurement. An applied batch stays in memory, with its outcomes, until one background task has hashed it into the receipt
tree. Only the limit on unflushed segments bounded that queue. So when hashing was the slowest step, every replica kept three segments' blocks, and could flush
none of those segments' indexes. A heap profile of three replicas showed 160 to 170 MiB of blocks and outcomes on each. The outboxes and callers held a few MiB.

**Fix.** Applying waits while 32 MiB of log wait to be hashed. One build was run with and without the bound, for 15 to 45 s, on a machine with a load of 50 to 175:

| | Runs | Transfers a second | Highest replica, MiB | Over the budget |
|---|--:|--:|--:|--:|
| Without | 13 | 313,000 to 846,000 | 652 to 781 | 13 |
| With | 17 | 116,000 to 1,013,000 | 396 to 628 | 0 |

The fastest run took the most, of a budget of 665. The check had run at 1.3 to 1.9 million a second, which that machine could not reach.
On an idle one, the same load then ran at 2.1 million a second and took 628 MiB, of a budget of 698. The rest of `figures.py` has not been repeated.

**Test.** `a_replica_stops_applying_while_much_waits_in_memory_for_the_receipt_tree`

**Cost.** A burst that outruns hashing is slowed after about 700,000 transfers, and not three million. The runs are too noisy to compare rates. The backups replaced the primary in
at least five with the bound and two without. The three changes that were timed came just after the load had ended. Their cause is not known.

**Review.** No stall was found with batches larger than the bound, replayed from full disks and a damaged one. Hashing does no I/O, and the bound ignores the batch to be applied.
