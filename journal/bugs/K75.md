# K75: primaries lose their quorum with no fault

**Status:** fixed

**Found by** the black-box lab, by a model.

**How it showed.** On busy cores, views ended as `quorum_lost` or `later_view` with no new fault, sometimes several in a row.

**Cause.** Priority inversion. The driver, which sends heartbeats and acks, runs 15 steps of niceness above the archive's threads. On a busy core, one of those can be off the processor
for longer than the timeout of 130 ms while it holds a lock. `perf`, with a stack at each context switch, gave the driver's longest waits:

| The driver waited for | ms |
|---|--:|
| Every shard of the block cache, to count it for a status | 182 |
| The archive's cache of listings, at every poll | 167 |
| The kernel's lock on the address space, in a page fault or to start a thread | 165 |
| The C library's lock on thread stacks | 107 |
| The state machine's maintenance, a pool's queue, the inbox, or one shard | 75 |

The holders were not traced. For the third and fourth they were probably large reads of the archive, each of which started and ended up to 31 threads.

**Fix.** The first two no longer block, and the archive keeps its threads. The last row remains.

Smaller gaps between the priorities were tried, in single runs beside busy loops, and showed no clear gain. Linux lends priority through a lock only for real-time threads.

**Test.** `counting_waits_for_no_thread_that_holds_a_shard`, `reads_overlap_without_a_new_thread_for_each`, and [the lab's runs](../results/2027-01-09-serving.md).

**Cost.** Two more threads in a process that opens a store. A primary that is silent for 50 ms can still be replaced, whatever stalled it, since nothing tells that from a crash.
