# Where the time goes at the peak

**The problem.** The baseline held 150,000 single transfers a second with a p99 of 40 to 70 ms, against a target of 10.
This is what was found, and what helped. It got to 15 ms at best. [Rosters](rosters.md) and [home cores](home-cores.md) did the rest, and [the end](#what-bounds-it) says what bounds it now.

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

I passed over reusing spent files, for the space. That was wrong, and it is what is done now: see [sharing-a-disk.md](sharing-a-disk.md).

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
Raising their priority as well showed nothing more, in runs too noisy to show it: see [below](#waiting-for-a-processor).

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

## Comparing on a noisy machine

The rest was measured later, on another such machine (Intel Xeon), where other work often took six cores. Two runs of one build
differed by more than any change. So I built the variants into one binary, had all six replicas switch between them together every
120 or 200 ms by the wall clock, and sorted each payment's wait by the variant that it met. Each then sees the same chores and the
same neighbours. *In turns* means that. It cannot compare what lasts longer than a turn, and its p99 still moves by 2 or 3 ms.

## Waiting for a processor

A payment wakes a thread some twenty times, and the replicas' threads spent a third as long waiting to run as running, with ten cores idle.

| In turns, as the client saw it | p50 | p90 | p97 | p99, ms |
|---|---|---|---|---|
| Short turns only | 5.2 | 7.2 | 9.3 | 11.3 |
| Real-time priority for the loop and the disk, resolve and apply threads (7b49059) | 5.4 | 8.2 | 11.0 | 15.4 |
| *On a busier day:* short turns only | 8.2, 10.6 | 12.9, 16.6 | 17.0, 20.9 | 20.8, 29.4 |
| **Those and the client threads at nice -10** | 7.1, 8.9 | 11.3, 13.8 | 15.3, 16.7 | 19.9, 19.2 |

Real time fooled me. Timed inside the replica it took p50 from 5.1 ms to 3.8, and I built it, with a guard against hogging. But a
real-time thread takes the processor from whoever is there, and that was often a client thread or the load, where I was not looking. It was
removed in 86c4e4a. A lower nice value needs privilege too, and without it a replica runs as before.

**The primary's loop was 72% busy,** so every step queued for it. A fifth of that was the allocator, for requests and outcomes of a few
bytes that are made on one thread and freed on another. Keeping them in place (`base/src/few.rs`), and not asking the books about each request
a second time, brought it to 55%, and applying from 22% to 18%.

Lingers of 1.1 and 2 ms could not be told from 1.5 in turns. Doors now forward three times in a linger and not twice, for perhaps 0.1 ms.

## What bounds it

On a quiet machine an undisturbed second now has a p99 of 7 or 8 ms, and one with a merge or a snapshot 9 or 10. About 5 of that is inside the replicas, and the rest is the load and the sockets.
What spoils ten seconds is one stall of 50 ms, which is already half of that hundredth, or a slow spell of the disk. We found a cause for each that is the host's, and later [one that is the load's](#the-load-stalls-too).

**The host stops one core for 10 to 45 ms, once a second.** I sampled every core 700 times a second through a run, and looked for gaps between one core's samples. There was one every 1.0 to 1.1 s,
whatever that core was doing, and mostly on the same core for some seconds. That is too little to show as stolen time, and three watching threads had missed it, since it is one core of 32. Usually it costs a
few payments. But one core takes all the disk's interrupts, and a stop there is a stop for all six replicas. No thread can be moved off a core that is not running, so I see no defence but six machines.

**The disk slows down after about 20 GB.** Several runs went bad for good at second 55 to 60. A snapshot begins just then, and I suspected it. But in one that I traced, the mix of requests did not
change, and the device's time for a flush, which carries no data, went from 0.1 ms to between 0.15 and 0.4, and stayed there after the snapshot. So I took mendlog away. One thread wrote 14.6 GB in 16 s, as
opening the accounts does, and then 200 MB/s. Another wrote and flushed one block, again and again:

| Written so far | p90 of a write and a flush | The longest, in each two seconds |
|---|---|---|
| Up to 19.8 GB | 0.3 to 0.5 ms | Mostly 1 or 2 ms |
| From there, for 36 s | **2.9 to 3.9 ms** | 10 to 20 ms |
| After that | 0.3 to 0.5 ms | 1 or 2 ms |

The host seems to gather writes in its memory, and to start on them only at a threshold. `peak` leaves 20.6 GB on the disk, 14.2 of them from opening accounts, so it meets that in its last half minute, or just escapes.
A tighter encoding of the rosters would save about 2 GB (worked out, not built). It would take a new format, and only put the same spell off by a quarter of a minute, so I left it.

Three runs of edf1d87 all met it, at seconds 61, 65 and 64, and worse than before. Up to there the median second's p99 was 7 or 8 ms. Then in two of them the device finished 400 to 600 writes and 30 to 40 flushes a second, for one or two seconds,
where it usually finishes 22,000 and 5,400. The worst p99s were 1,163, 221 and 3,441 ms. After the longest stall, the waits took four more seconds to come down. Shortening the outcomes of new accounts as well would
probably carry this benchmark past the threshold on this host. But the two together would save a replica under 1 GB of its 2 TB, and a longer run would stall just the same. That would mend the figure and not the product.

The last three runs (a5e3aa8) were on an EPYC host whose disk is slower for each request: alone it finishes about 28,000 a second, and `peak` needs 22,000. They had 20, 63, 1,688 ms, and the median second 11, 16, 31.
The worst met the same kind of stop, of 430 writes a second for two seconds. There `rot` had 18, 45, 27 ms, and `sites` 100, 67, 97; their best figures are 9 and 30, on the Xeon. Both carry this load, and have these bounds.

On a host that takes five or more of the 32 cores away, the generator itself falls seconds behind, and nothing can be learned.

The stages of a batch on the primary, in ms, with a million accounts, before the threads had a home:

| Batches at the | Since the last | To the fourth backup | Append | Record | Ack | Apply |
|---|---|---|---|---|---|---|
| Median | 1.6 | 0.3 | 0.9 | 0.7 | 0.3 | 0.5 |
| 98th centile | 2.1 | 0.6 | 1.5 | 1.2 | 0.9 | 1.5 |

The client threads and the load add 1.5 ms at the median and about 3.5 at p99. No stage makes the tail: they all stretch together when the
machine is busy, and it is two-thirds busy. The load takes ten cores, and the replicas ten, of which four are the client threads. Those spend two-fifths of their
time in the kernel, on a read and a write for nearly every request, and no function of ours or of a library is above 3%. What is left to try is
an HTTP/2 server that does less, and a thread that goes from append to record without returning to the loop, which would save two wake-ups of the twenty.

## The load stalls too

On the EPYC host `sites` was far worse than it had been on the Xeon, and I feared that the changes since edf1d87 had cost something. Timed in turn, they had not: 100, 73 and 110 ms for the old code,
and 95, 92 and 93 for the new. But laid side by side, the runs had their two worst seconds in the same places, 70 and 74, and most runs of `peak` had one at 76. A host does not keep time like that.
I expected a merge or a growing table of ours. Both are the Go runtime's, in the process that makes the load and runs the delays between sites.

| Second | Its p99 | What it is | How we know |
|---|---|---|---|
| 74 of `sites` | 108 to 147 ms | The load's only collection of garbage, once its heap reaches 15 GiB | The runtime's own trace puts one of 95 ms there |
| 76 of `peak` | Up to 59 ms | The runtime copies its table of spans to fresh pages, with its heap locked | A profile shows one thread at it for 52 ms, the load 52 ms late, and more cores idle |
| 70 of `sites` | 60 to 115 ms | Probably the same | One thread of the load took fresh pages for 50 ms. We did not keep its stack |

The two traced runs of `sites` had 66 and 78 ms, and the two profiled runs of `peak`, in memory, 76 and 18. We left the load as it is, and count those seconds like any others. Without them `sites` would still miss here: its median second had 30 to 37 ms in the three new runs.

**Nor is the disk all that bounds `peak` on this host.** With every replica's data in memory, two runs had 12.8 and 13.7 ms, with 10.4 and 9.5 in the median second, and the load alone 2.5 ms late at p99.
So no saving of disk requests could reach 10 ms here. What is left is the twenty wake-ups, on a machine whose 32 cores are about three-quarters busy, and half of that with the load.
