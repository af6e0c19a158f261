# Where the time goes at the peak

**The problem.** The baseline held 150,000 single transfers a second with a p99 of 40 to 70 ms, against a target of 10.
**The target is still missed**; this is what was found, what helped, and what bounds it.

All figures are from a 32-core virtual machine (AMD EPYC) that ran nothing but six replicas and the outside audit's load,
with a million accounts (but for the linger table, which is `mendlog bench`'s), in runs of 13 to 18 s. A temporary probe timed each job. Most variants were run once.

## The host decides more than any change did

| Cores' worth of time taken by the host | 0.1 to 0.5 | 1 to 2 | 4 to 5 | 8 to 9 |
|---|---|---|---|---|
| p50, over all variants tried | 7 to 10 ms | 9 to 18 ms | 12 to 20 ms | 35 to 51 ms |

The load takes about ten cores and the replicas eleven, and nearly half of that is the kernel's. So differences of less than
a third between two single runs mean nothing, and I went by each job's own times where I could.

## What was found

**Removing a file stopped the disk.** Some seconds had a p99 of 40 to 60 ms, and in those every kind of I/O had stalled
for about 20 ms. I first blamed the writing of chapters. But one variant happened to remove no file in its window, and had no
stall: the file system discards freed space at once, and the device does nothing else meanwhile.

| A spent file is cut back by | One step | Slowest append | Slowest record |
|---|---|---|---|
| 16 MiB at a time | 10.7 ms | 22 ms | 27 ms |
| **1 MiB, resting between** | 1.2 ms | 7.9 ms | 7.1 ms |
| Never (the floor) | | 4.3 to 5.7 ms | 4.3 to 7.0 ms |

Reusing spent files would reach the floor, but holds space that the budget for a transfer does not have. Not built.

**Chores ran as fast as latency allowed**, on all six at the same moment, since chapters end together. They gain nothing by
it. They now go at a pace set by the rate of entries, in writes of 256 KiB. Writes of 64 KiB were no clearly better
(append's p99 2.6 ms against 3.0 and 3.5).

**Appending to a file costs three more trips than overwriting.** Zeros written ahead had been built and removed as unproven
([files.md](files.md)). On a quiet machine, alternately:

| | Append's median, three runs | Written a second, all six |
|---|---|---|
| Plain | 1.11, 1.16, 1.14 ms | 185 to 192 MB |
| **Zeros ahead** | 0.76, 0.71, 0.67 ms | 238 to 248 MB |

Kept, for small appends only, so full batches do not pay for it.

**The record's twins were written one after the other.** Through the page cache the flush sends both together: 0.74 to 0.79 ms
against 1.0, in neighbouring runs. Reads of it still bypass the cache.

**Short turns from the scheduler** cut the time that disk and apply threads spent waiting to run by a quarter to a third.
Raising their priority as well showed nothing more, and needs privileges. Not kept.

## How long to wait for a batch

Every batch ends in a part-filled block, and costs each replica two flushes. `scripts/bench/latency.py linger`, at 60,000 a second:

| Linger | Log bytes an entry | p50 |
|---|---|---|
| 0.2 ms | 251 | 4.0 ms |
| 0.7 ms (the baseline's) | 99 | 3.8 ms |
| **1.5 ms** | 89 | 4.3 ms |
| 4 ms | 80 | 6.7 ms |

At 150,000 a second, 0.7 ms gave a p50 of 6.9 and a p99 of 15.0 ms, and 2 ms gave 7.2 and 13.6 with a ninth less
processor. Waiting less than a flush takes only moves the wait to the disk's queue. It is one number, so the losers are a
flag (`--linger`) and not a commit. An idle cluster never waits.

## What did not help

- **Other allocators.** `malloc` was a seventh of the profile, but a million transfers cost 13.3 CPU-seconds with glibc,
  13.5 with mimalloc and 12.8 with jemalloc.
- **Four client threads** rather than two: a quarter more processor, and the same latency.
- **io_uring** was not built. The disk threads use about a tenth of the replicas' processor time, and a flush's time is the device's.

## What bounds it

In the quietest runs a payment's 7 ms were about: 1.4 in the two flushes, 0.4 applying, 1.5 in eight hand-overs between
threads and processes, 1 waiting for a batch, and 3 in the client threads and the load generator. By processor time, the client
threads are 45% (half of it in the kernel, for a read and a write with each request), the replica's loop 23%, applying 15% and
resolving 11%; no function of ours is above 4%. Halving p99 from here needs fewer wake-ups, or processors that the load does not share:
a thread that goes from append to record to ack without returning to the loop is the next design to try.
