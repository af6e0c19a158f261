# Why `target` waited seconds on a real disk

**The problem.** With four replicas on one virtual machine's disk, `target` had a worst p99 of 3 to 6 s, and [nothing showed why](where-the-time-goes.md#at-784f65cc). The goal is 100 ms with 500 MB/s for all four.

**The answer.** That disk has two speeds, and the slower one is less than the replicas write. A second fault had nothing to do with the disk, and cost 25 ms even in memory.
With that fixed, the worst p99 is 85 to 102 ms while the disk keeps its first speed. **It is still seconds once the disk falls to its second.**

Unless it says otherwise, a figure is one run on one of three virtual machines, which had 32 AMD EPYC cores and ran nothing else. Only the first machine's runs of `target` checked the answers.
The others were stopped after the load. The production runs checked theirs. The disk is a virtio device, with ext4 and no journal.

## The disk by itself

| Direct I/O, in this order | Threads | Each second |
|---|--:|---|
| New files, 256 KiB at a time | 4 | 1,830 to 2,230 MB/s for 4 s, then 450 to 650 for 6 s, and **down to 172 by the 25th second** |
| Overwriting them, straight afterwards | 4 | 285 to 650 MB/s |
| The same, once that had drained | 4 | 1,170 to 1,550 MB/s |
| A write of 4 KiB and a flush | 1 | 6,000 to 6,600 |
| Writes or reads of 4 KiB | 4 | 25,000 to 29,000 |
| New files, just after truncating 13 GB | 4 | Almost nothing for 3 s |

So it takes about 8 GB at the speed of memory, and then slows. That is how a host's page cache behaves, with write-back throttling, though we cannot see the host. A run of `target` writes about 10 GB, with the opening of its accounts.
Whether it meets the slow speed therefore depends on what the disk has lately been given, which explains why a disk's first run was always its best.

One run caught the change, with the newest code:

| Second of the peak | 12 | 13 | 16 | 17 | 18 | 19 | 20 |
|---|--:|--:|--:|--:|--:|--:|--:|
| A write takes, ms | 0.2 | 0.2 | 1.0 | 2.4 | 2.5 | 2.9 | 4.1 |
| Written, MB/s | 374 | 505 | 371 | 306 | 320 | 372 | 349 |
| p99, ms | 81 | 84 | 1,064 | 1,310 | 2,949 | 2,686 | 2,287 |

The two series can be a second or two out of step. The replicas need 415 MB/s on average, and 470 to 505 in a second that has both a merge and a snapshot. **No scheduling can make up that shortfall: only fewer bytes can.**

## Wrong guesses

- **That the cluster was not at level 6, or did not use compact entries.** It was, and wrote 57 bytes of log an entry.
- **Discards.** There were none during the load.
- **That the count of operations was the limit.** The device took 15,000 writes, 3,000 flushes and 25,000 reads a second. Removing 18,000 of the reads changed no latency that could be seen.
- **That the disk was the only cause.** In memory, p50 was 81 ms, and p99 was 90 at a twentieth of the rate.

## A duplicate cost a round trip

Since [first outcomes](first-outcomes.md) were added, a write with a duplicate asked for a read index after its answer had come, and then queued with status checks for as few as four jobs.
`target` has 2% of duplicates, so three transfers in four are in such a request. The production benchmark has none, and so did not show it.

The question is only about entries up to the write's own, so any state that includes the write can answer it. It now waits for that, and has a queue and 12 jobs of its own. What is left is 1.5 ms.
A retry that the frontend answers by itself still takes a read index, because no primary has then checked that the frontend's denials are current.

| `target` | p50, ms | Worst p99 | p99 at 400,000 a second |
|---|--:|--:|--:|
| Before, on the disk | 88; 92 | 170; 160 | 86 to 97 |
| Before, in memory | 81 | 137 | 87 to 93 |
| After, on a second machine, in memory | 67 | 130 | 63 to 69 |
| After, there, on the disk | 89 | 156 | 70 |
| After, on a third machine, in memory | 59 | 89 | Not kept |
| After, there, on the disk | 67 | 101 | Not kept |

The second machine's host took 0.7 to 1.7 cores, and the third's almost none. The third also had other savings of processor time. So only the last column, and the simulator's test, show this change by itself.

## Reads

Each replica read about 25 bytes an entry. Most were key tables, one block at a time, for old duplicates. The rest were snapshots that were being merged. All had been written seconds before, with direct I/O.

Snapshots and runs that will be merged are now written through the page cache, and read from it. Key tables and segment indexes are too, but only while look-ups are frequent. They stay for a whole window, and would otherwise fill the machine's memory for nothing.
[The log is not](the-log-goes-first.md#writing-through-the-page-cache-was-not-built), and nor are repairs.

| On the third machine | Reads a second | Read, MB/s | µs an entry | Worst p99, ms |
|---|--:|--:|--:|--:|
| `target`, direct and with no space allocated ahead | 20,000 to 27,000 | 82 to 184 | 17.0 | 101 |
| `target`, with both | 7,000 | 28 | 17.3; 16.6 | 102; 2,687, in the run above |

The reads that are left are of the log, to compare a duplicate with its first use. In the production benchmark on volumes, reads fell from 7 bytes an entry to none, at the same 14.8 µs.
**So this buys bandwidth on a volume that counts reads and writes together, and no latency on one that has room.**

The first version counted look-ups for each kind of table. But the newest runs are read from the replica's own memory, so the first key tables were written before any such look-up, and it saved only half of the reads. Its worst p99 on the second machine was 195 ms, against 156 without it.

**The goal of 500 MB/s is not shown to be met.** With the kernel limiting all four replicas to 450 MB/s of writes and 50 of reads, that first version had a worst p99 of 29 s, because its reads reached their limit.
The final one had 1.4 s. Its p99 was 75 to 121 ms in each of the first 14 seconds. Then the writes reached their limit, and two seconds later the disk itself slowed.

## Space ahead of the log

These are flushed appends of 220 KiB with their end marks, on a loop device in memory, on a shared machine.

| KiB of the file system's own writes, for each | ext4 | With no journal |
|---|--:|--:|
| Extending the file | 24 | 4 |
| After `ftruncate` | 20 | 4 |
| After `fallocate`, keeping the length | 16 | 4 |
| **After `fallocate`** | 12 | 4 |
| Over zeros, which double the log's bytes | 0 | 0 |

That is about 3 bytes an entry with a journal. The production benchmark wrote 103 to 104 with it, and 104 to 106 without it and with overlapped superblocks. The tests of power cuts see only writes and flushes, so they cannot show what a file system does with unwritten space.

## Overlapped superblocks

A superblock that is [written beside an append](side-records.md) is written twice. That began once appends took 2.5 ms. But with batches 4 ms apart, such appends leave no batch waiting, and the second write only delays the ack.
The primary did it most, because its appends are timed from before it seals the batch, and its ack is on every commit's path when a site is down.

| On the third machine | p50, ms | Worst p99 | The primary's ack, ms |
|---|--:|--:|--:|
| `target` | 68; 67 | 102; 101 | A mean of 4.5; 4.2 |
| `target`, never overlapping | 64 | 85 | 3.3 |
| Production on volumes of 110 and 15 MB/s, with direct tables and no space ahead | 76 | 231 | 7.9, and 36 at p99 |
| Production on volumes of 118 and 7 MB/s | Collapsed | | |
| The same, never overlapping | 66 | 117 | 5.6, and 21 at p99 |

These are single runs with a switch, and the host took two cores in the third row. They agree with the earlier runs in which overlap lost.
Between distant sites it now needs appends of one and a half times the gap between batches, which is 6.4 ms here. Beyond that the disk is short of bandwidth, and the simulator shows that it pays. **That rule itself has not been timed on real processes.**

**The collapse is not explained.** The cluster changed its primary, paused for 4 s and carried 402,000 a second, with no wrong answer. It was that machine's first run to touch tens of gigabytes of memory, and such runs have been the worst before.
Once feeds and uploads had fallen out of memory, 7 MB/s of reads could not bring them back. A superblock is not written while it is being read back, so a queue of throttled reads can also hold up acks. Neither was shown to be the cause.

## What is left

| Bytes an entry, in production | A new ledger | Once epochs are merged (counted) |
|---|--:|--:|
| The log | 50 | 50 |
| Key tables | 17 | 17 |
| Merges | 7 | 22 |
| Snapshots | 12 | 12 |
| Segment indexes | 7 | 7 |
| Superblocks, and the file system's journal | 10 | 10 |
| **Written** | **103** | **118** |

The larger merges run for half of the time, so an old ledger's peak is about 132. It also reads for false matches, for the upload of each epoch, and for merges whose inputs the page cache has lost.
**A volume of 125 MB/s therefore carries a million entries a second on a new ledger, and probably not on an old one.** None of these was built:

| Idea | Saves | Why not yet |
|---|---|---|
| Two tiers of merges, in place of three | 7 | The tiers are part of the geometry, which is fixed when a ledger is formatted. A restart would read twice as many key tables, which is 3.4 s on such a volume |
| A merge is due after its whole length, and not half | 14 of the peak | The schedule would depend on when the level was raised, in every place that asks whether a run is listed |
| Batches 6 ms apart | 4 | A batch is sealed at 4,000 transfers. A slow disk already joins batches into longer appends |
| Merging fewer old patches in a snapshot | 3 | More patches to load |
| One relay for each site | 5, between sites only | [One connection may not carry it](compact-entries.md#between-sites) |

## The primary's driver

It was profiled, and not changed. In production it takes 690 to 790 ns an entry, and is 69 to 79% busy. Sealing is a fifth of that, in three functions that have been tuned already. No other function of ours is over 3%.
Under `target`, over a quarter of its samples are in the kernel for waking other threads, sleeping and setting its timer. So the next step is to seal on another thread, or to wake fewer threads in each turn. Neither is a local change.
