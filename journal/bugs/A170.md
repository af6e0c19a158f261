# A170: on slow disks, recording every commit breaks flow control's limits

**Status:** open, tried and failed

**How it showed.** `make flow-control` after [A53](A53.md)'s fix. Each of these runs meets its limit if commits are not recorded first.

| Seed | Measure | Limit | Now | Without the wait | At 2245b39e |
|---|---|---|---|---|---|
| 9 | p99 at half the peak, in ms | 66 | 72 | 56 | 35 |
| 15 | The same | 55 | 61 | 45 | 29 |
| 44 | The same | 43 | 57 | 34 | 28 |
| 48 | The same | 87 | 96 | 79 | 50 |
| 15 | Share of the peak kept under overload | 90% | 87% | 102% | Just missed |
| 19 | The same | 90% | 86% | 92% | 99% |
| 44 | The same | 90% | 79% | 91% | Not measured |

Each limit depends on the peak that its run measures, and the table has today's. Other fixes had already used most of the margin.

**Cause.** Probably that the superblock and the log take turns on a disk. A record waits for the log write in progress, and the next log write waits for the record.
All these scenarios have slow disks, and seed 44 has one site, so distance is not the cause.

**Fix.** None yet. Widening the window's spans by a round trip and 10 ms changed nothing in seeds 9, 15 and 48, and [A171](A171.md)'s attempt did not help 9 or 48.
Next, try letting a record wait for the superblock write that follows the next append, whenever one is queued.

**Test.** `known_bug_a170_half_the_peak_is_served_promptly_in_small_requests_on_slow_disks`

**Cost.** None.
