# Where the time goes in the main job

This page has a table for each big change, newest last. Each comes from `benchmarks/production/run.py`: a million entries a second, TLS, 900 banks with
feeds, an S3 archive whose puts take 150 ms, 10 million accounts, and one of three sites down, with the others 20 ms apart.

The four replicas, the load and the store shared one virtual machine with 32 AMD EPYC cores that ran nothing else. Its host took up to four cores, which each run reports.
Old and new builds ran alternately, three times each. 0.5.0 cannot name a payment by its date, so it was sent random IDs with no date.

## The limits

| | Limit | How it was counted |
|---|---|---|
| A hold's wait | 41 ms | Two round trips between sites, for the clocks and for the commit, and three durable writes of 0.3 ms. A third clock in the primary's site would make it 21 ms |
| Processor time for an entry | 4.6 µs | Four replicas at 1,160 ns. That is 450 for a one-thread prototype of resolving, applying, receipts and indexes, 300 for a server that only replicates and flushes, 110 for TLS, 100 for decoding and 200 for sending feeds. They were timed on quiet cores of another machine |
| Disk traffic for an entry | About 62 bytes | 36 in the log, 17 for its whole key, and 9 for the segment's index. It counts no merge, snapshot, padding or read |
| The archive's lag | 0.3 s | One put, after filling an object for as long |

## The release, 24aac7d3

The job ran for its full 140 s, with the data in memory.

| Run | Answered a second | p50, ms | Worst p99 | µs an entry | Feeds' lag, p99 | Archive's lag | Cores taken |
|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | 784,000 | 532 | Over 60,000 | 25.7 | 136 s | 125 s | 4.3 |
| 2 | 1,001,000 | 78 | 795 | 20.9 | 2.2 s | 123 s | 0.3 |
| 3 | 940,000 | 147 | Over 60,000 | 21.3 | 220 s | 124 s | 2.7 |

No answer was wrong. On volumes that write 100 MB a second and read 25, it carried 777,000 to 802,000 a second for 10 s.
f9d9a2cf, which has level 6 and no speed work, carried 694,000 to 751,000 there with UETRs. Its three long runs were stopped after 400 s, before the load had finished its checks, so they show nothing else.

**The machines were computing, or waiting for a core.** In run 2 each replica ran for 5.0 to 5.6 µs an entry, a fifth of it in the kernel, and its threads waited for a core for another 3.7 µs.
A durable write took 0.5 ms, and 4.5 at p99. So the first step is to give each replica less to do.

| ns an entry, in run 2 | Primary | Distant backup |
|---|--:|--:|
| Receipts, indexes, merges and snapshots | 1,244 | 1,248 |
| Banks' sockets, and their feeds | 1,471 | 1,326 |
| Resolving | 778 | 766 |
| Applying | 597 | 599 |
| The driver | 751 | 510 |
| Links between replicas | 231 | 130 |
| Durable writes | 229 | 208 |

**The two collapses were not a tail, but a state that lasted.** Once the feeds had fallen out of memory, reading them from the log took the cores that they needed to catch up.
The archive fell behind in every run, because it put one object at a time.

## After the first changes, at b4739259

This build has the log first on the disk, key tables, compact entries, the ring of holds and binary IDs.

| Load | Build | p50, ms | Worst p99 | µs an entry | Cores taken |
|---|---|---|---|---|---|
| 20 s, in memory | 24aac7d3 | Not finished; 70; 112 | Not finished; 231; 1,958 | 23.7; 19.7; 19.5 | Unknown; 0.1; 3.1 |
| 20 s, in memory | b4739259 | 96; 62; 61 | 332; 108; 95 | 14.9; 15.2; 15.3 | Not recorded |
| 40 s, on volumes of 100 and 25 MB a second | b4739259 | Not finished; 103; 114 | Not finished; 428; 514 | 15.9; 15.1; 15.2 | Unknown; 1.4; 2.2 |

*Not finished* means that the feeds and the checks took over 30 s more, so the run was stopped and its answers were not checked.

With one site down, a batch needs all four replicas. So "half" is the second of them, and both "90%" and "the last" are the fourth.
These are the times from a batch's arrival at a replica, in the second run on volumes.

| ms, as p50 / p99 | Half of the replicas | The last | Which was last |
|---|---|---|---|
| Flushed | 4.6 / 81 | 6.0 / 83 | The primary |
| Acknowledged | 7.1 / 91 | 9.8 / 98 | The primary; at p99 the uploader |
| Commit recorded | 14 / 128 | 45 / 164 | The primary's site, which waits a round trip for the other's acks |
| Known to be committed | 45 / 169 | 50 / 193 | The primary |
| Applied | 56 / 223 | 68 / 314 | The uploader |
| The whole call | 94 / 265 | 97 / 276 | |

**Here the replicas waited for their disks.** Each wrote 105 bytes an entry against a limit of 100, and read 8. The uploader read 23, since it had fallen behind the log's cache.
An append took 2.4 ms, and 66 at p99, when the throttle had run out for its period. All four were equally slow, so there is no machine to work around, and the next step is fewer bytes.

## At 784f65cc

The job ran three times for its full 140 s, with the data in memory, and three times for 20 s on volumes that write 100 MB a second and read 25.
24aac7d3's runs of this job, above, were made earlier the same day, and not alternately with these.

| Load | Run | Answered a second | p50, ms | Worst p99 | Worst second | Longest pause | µs an entry | Disk bytes an entry | Feeds' lag, p99 | Archive's lag | Cores taken |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 140 s, in memory | 1 | 999,087 | 61 | 142 | 226 | 27 | 16.41 | 0 | 118 ms | 0.6 s | 0.2 |
| | 2 | 998,115 | 61 | 98 | 153 | 32 | 15.86 | 0 | 110 ms | 0.5 s | 0.5 |
| | 3 | 1,000,076 | 61 | 124 | 180 | 28 | 16.04 | 0 | 113 ms | 0.6 s | 0.2 |
| 20 s, on volumes | 1 | 993,598 | 67 | 179 | 206 | 59 | 15.33 | 109 | Not recorded | Not recorded | Not recorded |
| | 2 | 999,177 | 69 | 178 | 202 | 56 | 15.02 | 108 | Not recorded | Not recorded | Not recorded |
| | 3 | 997,429 | 69 | 221 | 319 | 64 | 15.42 | 108 | Not recorded | Not recorded | Not recorded |

All six runs were checked. No request went unanswered, and no answer was wrong. The worst p99 was under 100 ms in only one of them.

| | Limit | Measured | Times the limit |
|---|---|---|---|
| A hold's wait | 41 ms | 61 ms, the p50 of the whole load in memory | 1.5 |
| Processor time for an entry | 4.6 µs | 15.9 to 16.4 µs in memory | 3.4 to 3.6 |
| Disk traffic for an entry | About 62 bytes | 108 to 109 bytes on volumes | 1.7 to 1.8 |
| The archive's lag | 0.3 s | 0.5 to 0.6 s | 1.7 to 2 |

These are the stages of the runs in memory. "Half" is the second lowest of the four replicas' figures, and "the last" is the highest, taken separately for p50 and p99.

| ms, as p50 / p99 | Half, run 1 | Run 2 | Run 3 | The last, run 1 | Run 2 | Run 3 | Which was last |
|---|---|---|---|---|---|---|---|
| Flushed | 0.6 / 5.3 | 0.5 / 3.3 | 0.5 / 3.3 | 1.6 / 8.3 | 1.6 / 5.9 | 1.6 / 6.4 | The primary |
| Acknowledged | 1.1 / 6.1 | 1.0 / 4.2 | 1.0 / 4.3 | 2.3 / 9.6 | 2.2 / 7.9 | 2.2 / 9.0 | The primary |
| Commit recorded | 2.6 / 10.9 | 2.5 / 8.7 | 2.5 / 9.1 | 27.7 / 47.3 | 27.5 / 46.8 | 27.6 / 46.9 | The primary, just after its site's backup at p50 |
| Known to be committed | 27.1 / 40.5 | 27.1 / 32.4 | 27.1 / 36.9 | 28.1 / 47.8 | 27.9 / 47.5 | 27.9 / 47.6 | The primary |
| Applied | 27.6 / 47.1 | 27.4 / 46.2 | 27.5 / 46.7 | 30.9 / 48.5 | 30.8 / 48.3 | 30.7 / 48.5 | The primary |
| The whole call | 72.9 / 99.5 | 73.0 / 99.5 | 73.0 / 99.5 | 74.9 / 99.5 | 75.0 / 99.5 | 75.0 / 99.5 | The distant site, at p50 |

The whole call's p99 reads 99.5 ms on every replica in every run, so it does not tell them apart.

**The primary was last at every stage of a batch.** Its append took 1.5 ms at p50, against 0.5 to 0.6 on the backups, and it had the most to compute.
The largest gap is at recording the commit, where both replicas in its site were about 25 ms behind the distant two. They wait a round trip of 20 ms for the other site's acks.

| ns an entry, in runs 1; 2; 3 | Primary | The three backups |
|---|---|---|
| Computing | 3,654; 3,671; 3,721 | 3,048 to 3,102; 3,061 to 3,081; 3,102 to 3,143 |
| In the kernel | 928; 789; 785 | 855 to 875; 717 to 739; 705 to 737 |
| Waiting for a core | 1,097; 944; 998 | 1,125 to 1,310; 1,001 to 1,149; 1,046 to 1,216 |

**In memory, the replicas were mostly computing.** Of the time that their threads ran or waited to run, 58 to 68% was computing, 14 to 17% was in the kernel, and 17 to 25% was waiting for a core.
These runs moved no bytes to or from a disk. The time spent waiting for the disk on volumes was not recorded.

| ns an entry, in run 3, the median by processor time | Primary | Distant backup |
|---|--:|--:|
| Background work | 918 | 921 |
| The driver | 856 | 483 |
| Banks' sockets | 775 | 658 |
| Resolving | 671 | 683 |
| Applying | 404 | 405 |
| Sending to other replicas | 340 | 119 |
| Durable writes | 100 | 101 |
| Reads | 96 | 97 |

The audit's `target` ran on the machine's real disk, and its `bulk` ran in memory. For these two, the builds did run alternately.

| Load | Build | Result | Rate a second | p99, ms (the worst window's for `target`) | Longest pause, ms |
|---|---|---|---|---|---|
| `target` | 24aac7d3 | Missed three times | Not below 840,000; 744,705; 726,461 | 145; 8,638; 9,961 | Not recorded |
| `target` | 784f65cc | Missed three times | 771,831; 823,677; 801,940 | 6,226; 3,375; 5,308 | Not recorded |
| `bulk` | 24aac7d3 | Passed three times | 1,955,467; 2,229,600; 2,187,200 | 127; 98; 105 | 192; 52; 73 |
| `bulk` | 784f65cc | Passed three times | 2,596,800; 2,596,000; 2,506,400 | 88; 87; 92 | 61; 74; 57 |

`bulk`'s median rate rose by 19%, and the two builds' ranges do not overlap. `target` asks for 840,000 a second and a p99 of 100 ms.
Its best run by far was the old build's first, which was also the first run on that disk, so these runs show no gain there. They do not show why it missed.

**Disk bytes stand in the way next.** On volumes each replica wrote 102 to 105 bytes an entry and read 6. At a million entries a second, that is more than the 100 MB that a volume allows.
The worst p99 there was 178 to 221 ms, against 98 to 142 in memory, and runs of 20 s do not show that the rate would last.
After that comes the primary's driver. Its thread was 84 to 86% busy, against 48 to 52% on the backups, and no other thread shown was over 43%.

## At f7f6749e

The job ran for 30 s with the data in memory, alternately with 24aac7d3. Each run of f7f6749e was followed by one of 20 s on volumes that write 112 MB a second and read 13.
**Neither shows that the figures would last for the job's full 140 s.** The volumes are not split as they were above, so those rows do not compare builds.

| Load | Run | Answered a second | p50, ms | Worst p99 | Worst second | Longest pause | µs an entry | Disk bytes an entry | Feeds' lag, p99 | Archive's lag | Cores taken |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 24aac7d3, in memory | 1 | 910,661 | Not finished | | | | | | | | |
| | 2 | 980,125 | Not finished | | | | | | | | |
| | 3 | 1,001,145 | 66 | 200 | 224 | 28 | 20.28 | 0 | 295 ms | 18.8 s | 0.0 |
| f7f6749e, in memory | 1 | 995,781 | 60 | 120 | 195 | 31 | 13.79 | 0 | 111 ms | 0.5 s | 1.2 |
| | 2 | 994,111 | 58 | 81 | 150 | 28 | 13.39 | 0 | 103 ms | 0.5 s | 0.0 |
| | 3 | 1,001,292 | 60 | 86 | 159 | 30 | 14.30 | 0 | 106 ms | 0.5 s | 0.4 |
| f7f6749e, on volumes | 1 | 999,788 | 71 | 206 | 252 | 32 | 14.37 | 96 | 175 ms | 0.6 s | 2.2 |
| | 2 | 993,888 | 62 | 87 | 133 | 31 | 14.08 | 97 | 110 ms | 0.5 s | 0.1 |
| | 3 | 995,704 | 66 | 99 | 140 | 31 | 14.81 | 97 | 116 ms | 0.5 s | 0.6 |

The two unfinished runs were not checked, and their rate is that of commits. The other seven were checked, with no request unanswered and no wrong answer.
**The worst p99 met its goal of 100 ms in four runs of six.** The two misses were the first runs on that machine, and the only ones in which the host took over a core, so either may be the cause.

| | Limit | Measured | Times the limit |
|---|---|---|---|
| A hold's wait | 41 ms | 58 to 60 ms, the p50 of the whole load in memory | 1.4 to 1.5 |
| Processor time for an entry | 4.6 µs | 13.4 to 14.3 µs in memory | 2.9 to 3.1 |
| Disk traffic for an entry | About 62 bytes | 96 to 97 bytes on volumes, all of them written | 1.5 to 1.6 |
| The archive's lag | 0.3 s | 0.5 to 0.6 s | 1.7 to 2 |

These are the stages of the runs in memory, counted as in the last section.

| ms, as p50 / p99 | Half, run 1 | Run 2 | Run 3 | The last, run 1 | Run 2 | Run 3 | Which was last |
|---|---|---|---|---|---|---|---|
| Flushed | 0.5 / 3.5 | 0.4 / 2.4 | 0.5 / 2.6 | 1.5 / 6.2 | 1.2 / 3.5 | 1.5 / 4.2 | The primary |
| Acknowledged | 1.0 / 5.1 | 0.8 / 3.6 | 0.9 / 3.9 | 2.0 / 9.0 | 1.7 / 5.1 | 2.1 / 6.2 | The primary |
| Commit recorded | 2.4 / 9.5 | 2.0 / 6.3 | 2.3 / 7.2 | 27.7 / 47.3 | 27.1 / 39.3 | 27.2 / 44.3 | The primary, just after its site's backup at p50 |
| Known to be committed | 27.1 / 41.1 | 27.0 / 32.3 | 27.0 / 32.4 | 28.0 / 47.8 | 27.2 / 43.5 | 27.4 / 46.2 | The primary |
| Applied | 27.6 / 47.2 | 27.1 / 38.3 | 27.2 / 43.9 | 30.4 / 48.6 | 28.0 / 47.6 | 29.3 / 48.1 | The primary |
| The whole call | 72.8 / 99.5 | 72.8 / 99.5 | 72.9 / 99.5 | 74.8 / 99.5 | 74.7 / 99.5 | 75.0 / 99.5 | The distant site, at p50 |

| ns an entry, in runs 1; 2; 3 | Primary | The three backups |
|---|---|---|
| Computing | 3,194; 3,152; 3,353 | 2,598 to 2,643; 2,524 to 2,548; 2,678 to 2,740 |
| In the kernel | 759; 713; 748 | 654 to 658; 637 to 649; 677 to 704 |
| Waiting for a core | 832; 837; 828 | 876 to 994; 884 to 1,013; 877 to 974 |

**The replicas were still mostly computing.** That was 60 to 68% of the time that their threads ran or waited to run. The kernel had 15 to 16%, and waiting for a core 17 to 24%.

| ns an entry, in run 1, the median by processor time | Primary | Distant backup |
|---|--:|--:|
| The driver | 821 | 456 |
| Background work | 757 | 759 |
| Banks' sockets | 692 | 585 |
| Resolving | 470 | 477 |
| Applying | 392 | 393 |
| Sending to other replicas, and receiving from them | 326 and 208 | 112 and 196 |
| Durable writes, and reads | 95 and 94 | 94 and 95 |

On volumes an append took 2.4 to 3.1 ms at the primary and 1.7 to 2.1 at the backups, and under 10 ms at p99. Not every stage was recorded there, and nor was the time that threads waited for the disk.

**The primary's driver stands in the way next.** It was 82 to 86% busy, against 45 to 53% on the backups, and no other thread was over 42%.

## At a9bc0357

The job ran for its full 140 s in memory. [The results](results/2027-01-10-final-timings.md) have every run. **All three missed the p99,** with 240 ms, over 60 s and 268 ms, while the host took 0.0, 8.9 and 6.5 cores.
The second left 1.4 million transfers unanswered. **The first had a quiet host, and its miss was not traced.** It was the first run on its machine, and spent half as much again in the kernel as the others.

| | Limit | Measured | Times the limit |
|---|---|---|---|
| A hold's wait | 41 ms | 59; 210; 87 ms, the p50 of the whole load | 1.4; 5.1; 2.1 |
| Processor time for an entry | 4.6 µs | 15.8; 14.4; 14.0 µs | 3.0 to 3.4 |
| Disk traffic for an entry | About 62 bytes | 96 bytes, in 20 s on volumes at 5bbc2a28 | 1.5 |
| The archive's lag | 0.3 s | 0.6; 1.4; 0.6 s | 2; 4.7; 2 |

| ms, as p50 / p99 | Half, run 1 | Run 2 | Run 3 | The last, run 1 | Run 2 | Run 3 |
|---|---|---|---|---|---|---|
| Flushed | 1.1 / 5.6 | 2.3 / 31 | 1.2 / 12 | 2.0 / 8.1 | 8.7 / 86 | 3.4 / 26 |
| Acknowledged | 1.5 / 6.2 | 4.0 / 42 | 2.4 / 15 | 2.5 / 9.4 | 14 / 105 | 5.4 / 33 |
| Commit recorded | 2.8 / 11 | 19 / 106 | 6.9 / 35 | 28 / 47 | 61 / 184 | 39 / 88 |
| Known to be committed | 27 / 34 | 50 / 155 | 32 / 70 | 28 / 47 | 68 / 216 | 41 / 97 |
| Applied | 27 / 47 | 83 / 323 | 39 / 96 | 30 / 48 | 105 / 407 | 47 / 111 |
| The whole call | 73 / 100 | 179 / 687 | 80 / 195 | 75 / 100 | 187 / 947 | 81 / 197 |

The primary was last at every stage of a batch. It has the most to compute, and waits for the other site's acks.

| ns an entry, in runs 1; 2; 3 | Primary | The three backups |
|---|---|---|
| Computing | 3,374; 3,452; 3,199 | 2,731 to 2,765; 2,759 to 2,796; 2,676 to 2,705 |
| In the kernel | 1,116; 653; 730 | 1,009 to 1,044; 614 to 665; 658 to 681 |
| Waiting for a core | 1,066; 4,597; 2,071 | 1,107 to 1,247; 4,239 to 4,834; 1,954 to 2,151 |
| Background work | 1,018; 941; 883 | 1,017 to 1,020; 943 to 949; 888 to 893 |
| The driver | 825; 529; 624 | 464 to 499; 295 to 310; 340 to 367 |
| Banks' sockets | 744; 684; 693 | 609 to 664; 655 to 695; 586 to 626 |
| Resolving | 521; 614; 579 | 521 to 526; 618 to 621; 581 to 584 |
| Applying | 390; 389; 370 | 390 to 393; 387 to 392; 369 to 373 |

The busiest thread was the primary's driver, at 83, 52 and 62%. No other passed 50%. **On a quiet host the replicas mostly computed, and in the second run they mostly waited for a core.**
So processor time stands in the way: the job has too little room for a host that takes a quarter of the cores.

### Every goal

Rows marked * were not timed again, and are taken from the page that they link to.

| Goal | Measured | Result | Cause |
|---|---|---|---|
| `target` on 500 MB/s of disk: 100 ms * | 85 to 102 ms on a fast disk, and seconds on a slow one. It passed three times in memory | **Not shown** | [The replicas need up to 505 MB/s](the-shared-disk.md) |
| Production for 140 s: 100 ms, with a bounded lag of checkpoints | 240 ms; over 60 s; 268 ms. The lag was at most 6.5 million entries | **Missed** | Above |
| Disk traffic: 110 bytes | 96, on a new ledger for 20 s | Met | [Compact entries](compact-entries.md) |
| Processor time: 5.8 µs | 14.0 to 15.8. 24aac7d3 took 18.7 and 19.9 in 20 s | **Missed** | [A flat profile](the-flat-profile.md) |
| Highest rate: 3 million * | About 1.5 million in production, and not within 100 ms | **Missed** | [The machine is full](the-primarys-driver.md) |
| Bytes between sites: 32. In feeds: 130 | 30 to 32 from the primary's site, and 24 to 26 back. 115 to 119 to the banks | Met, in each direction | [Compact entries](compact-entries.md) |
| `bulk`: 1.5 times the baseline | 1.27, and 1.14 times 24aac7d3, by medians of 8 s | **Missed** | [Background work and resolving](the-primarys-driver.md#other-work-on-processor-time) |
| `peak`: 3 and 2 times the reference's p50 and processor time * | 5.8 and 3.6 | **Missed** | [Durable writes and the kernel](single-transfers.md) |
| `mixed`: 1.75 times its p50 * | 2.5 | **Missed** | [A hold's two round trips](single-transfers.md) |
| Offered twice the highest rate: 90% kept * | 90% in full batches. Production kept 0.8 to 1.4 million of the 3 offered | Just met in full batches | [One run each](failing-at-the-peak.md#the-first-measurement) |
| A site returns: at most half above the usual p99 * | 123 ms against 67 in `site-returns`, and 106 against 68 in production | **Missed** | [Six replicas fill the machine](failing-at-the-peak.md#what-is-measured-now) |
| `storm`: 100 ms * | 2.4 and 9.7 s | **Missed** | [Mostly the generator's wait for a core](failing-at-the-peak.md#the-storm-is-mostly-the-audits-own-wait-for-a-core) |
| The primary's site fails: a pause of 300 ms, and 500 in any second * | Pauses of 74 to 89 ms. 565; 541; 426 ms | The pause is met. **The p99 is missed twice in three** | [The largest banks get the backlog](failing-at-the-peak.md#what-is-measured-now) |
| The archive's lag: 2 s | 0.6 to 1.4 s | Met | [Uploads](archive-upload.md) |
| Blank disks: voting in 9 s and whole in 72, within 100 ms * | 19 s, not whole after 37, and 187 ms, at half the size | **Missed** | [The checkpoint's size](failing-at-the-peak.md#the-final-form) |
| A restore: 72 s, and 1.2 times the bytes * | 148 to 152 s. The linked page has the bytes | **Missed** in time | [Its stages](restore-downloads.md) |
| Downloads for each byte: 2. Idle requests a second: 3 * | 3.1. A large archive also misses the second goal | **Missed** | [The uploader also verifies](store-costs.md) |
| A million a second on separate machines, through a site's loss and return * | 97.3% answered, and a p99 over 4 s | **Missed** | [The runs](results/2027-01-10-separate-machines.md) |

## At 3e66d93c, which is 0.6.0

An independent test measured the release. No answer was wrong in any run. On one quiet machine with 32 AMD EPYC cores, the builds took turns and the host took under one core.

| Load | 09d6704b | 3e66d93c | Limit or goal |
|---|---|---|---|
| Production for 140 s, in memory: worst p99, ms | | 86; 77; 86 | 100 |
| Its p50, ms | | 58; 59; 57 | 41 |
| Its processor time for an entry, µs | | 14.9; 14.8; 14.3 | 4.6 |
| The audit's `target`, on one disk: worst p99, ms | | 705; 92; 103 | 100 |
| `peak`, in memory, for 20 s: p50, ms | 5.7; 3.6; 4.5 | 7.3; 6.8; 6.6 | 4.5 |
| Its worst p99, ms | 28; 11; 14 | 14; 13; 12 | 10 |
| Its processor time for a transfer, µs | 122; 118; 117 | 105; 104; 103 | About 25 |
| `bulk`, in memory, for 10 s: million a second | 2.26; 2.31; 2.39 | 2.69; 2.75; 2.69 | |

It then used ten virtual machines of 8 cores: six replicas in sites 20 ms apart, a store, and three for the load. Their network was tunnelled on the same cores. Each row is one run, and waits are in ms.

| Run | A second | Fault | p50 | A usual second's p99 | Worst p99 | Unanswered |
|---|--:|---|--:|--:|--:|--:|
| A | 1,000,000 for 100 s | A site is down | 134 | About 200 | 1,868 | 0 |
| B | 150,000 for 200 s | That site returns 100 million entries behind, to disks of 120 MiB a second | 72 | About 110 | 150 | 0 |
| C | 1,000,000 for 75 s | The primary's site is cut off for 20 s, and closes no socket | 108 | About 140 | 4,588, without those shed | 115,366 |
| D | 500,000 for 240 s | Power cuts of each site, and three of all six | 86 | About 110 | Over 10,000 | 30,131 |
| E | 400,000 for 44 s | Three power cuts of all six | 117 | About 100 | 7,963 | 0 |

| Run A: ms from a batch's arrival, as p50 / p99 | Half | The last | Which was last |
|---|---|---|---|
| Flushed | 3 / 31 | 6 / 64 | The primary's neighbour |
| Acknowledged | 5 / 42 | 9 / 75 | The same |
| Commit recorded | 31 / 243 | 55 / 267 | The primary |
| Known to be committed | 55 / 256 | 69 / 293 | The primary |
| Applied | 70 / 322 | 643 / beyond the histogram | The primary's neighbour |

| Run A: ns an entry | The primary | Its neighbour | The distant two |
|---|--:|--:|--:|
| Computing | 3,170 | 3,374 | 2,703; 3,071 |
| In the kernel | 773 | 881 | 775; 866 |
| Waiting for a core | 3,285 | 6,501 | 3,277; 3,154 |
| Idle cores, of 8 | 2.3 | 1.4 | 2.2; 2.3 |
| MB a second received; sent | 71; 115 | 107; 72 | 74; 51 and 55; 82 |

**On separate machines a small cause became a lasting one.** In run A the neighbour fell 4 million entries behind, the primary's sending rose from 104 to 150 MB a second, every bank's p99 went to 2 s, and feeds stayed 18 s behind.
In run C the failover cost 0.7 to 1.8 s for five seconds. The returning site applied nothing for 37 s, the primary's sending rose from 116 to 141 MB a second, and the p99 stayed at 4 to 7 s.

## At 5263364c, with the work on slack

The builds took turns on one machine with 32 AMD EPYC cores, with the data in memory. No answer was wrong. **The host was busy in the first round, and both builds collapsed there.**

| Load | 3e66d93c | 5263364c | Limit or goal |
|---|---|---|---|
| Production for 140 s: cores that the host took | 7.4; 0.1; 0.0 | 3.9; 0.0; 0.0 | |
| Its worst p99, ms | Over 60,000; 79; 75 | Over 60,000; 78; 82 | 100 |
| Its p50, ms | 852; 57; 57 | 256; 59; 59 | 41 |
| Unanswered, in millions | 36.5; 0; 0 | 7.3; 0; 0 | 0 |
| µs an entry | 21.1; 14.0; 13.7 | 16.8; 12.0; 11.7 | 9.2, which is twice the limit |
| `peak`, for 2 + 12 s: p50, ms | 32.3, unchecked; 6.4; 6.3 | 4.4; 5.1; 4.9 | 4.5 |
| Its worst p99, ms | 78.9; 11.1; 11.0 | 8.8; 9.0; 8.7 | 10 |
| Its µs a transfer | 84; 103; 103 | 102; 105; 103 | About 25 |
| `bulk`, for 7 s: million a second | 1.92; 2.84; 2.90 | 3.14; 3.14; 3.18 | |

The host took nine cores from the old build's first `peak`, which my time limit then ended. The audit ran without its scrub.

| The new build's last run: ms as p50 / p99 | Half of the replicas | The last | Which was last |
|---|---|---|---|
| Flushed | 0.5 / 2.5 | 1.2 / 3.5 | The primary |
| Acknowledged | 0.9 / 3.8 | 1.7 / 5.4 | The primary |
| Commit recorded | 2.4 / 6.9 | 27.1 / 37.5 | The primary's site, which waits a round trip |
| Known to be committed | 27.1 / 32.3 | 27.2 / 42.8 | The primary |
| Applied | 27.1 / 35.3 | 28.1 / 47.7 | The primary |

| ns an entry in the last round, old → new | Primary | Distant backup |
|---|---|---|
| The driver | 825 → 677 | 447 → 338 |
| Background work | 785 → 612 | 790 → 611 |
| Banks' sockets | 677 → 626 | 571 → 527 |
| Resolving | 484 → 377 | 487 → 379 |
| Applying | 368 → 365 | 370 → 367 |
| Links, in and out | 508 → 485 | 300 → 274 |
| Computing; in the kernel; waiting for a core | 2,716; 682; 915 | 2,164; 572; 931 |

**The replicas still mostly compute, and no stage has over a quarter.** The goal needs 2.6 µs less. [The formats fix most of the work for each entry](each-entry.md), and fat link-time optimization would give about 0.5 µs for a build of 15 minutes.
Our own HTTP/2 would give about 0.6. `peak`'s remaining half millisecond is in [the commit record and the clocks' round](the-drivers-pace.md), which the first version did not have.

### Faults, at 7ec4a494

These ran at a million a second with `--link-mb 150`, in turn. **Both builds had the new load program and its client,** so the client's own gains do not show.

| Fault | 3e66d93c | 7ec4a494 | Goal |
|---|---|---|---|
| `--feeds-away 8`: worst second, ms | 1,294; 1,171; 1,647 | 170; 189; 180 | |
| Feeds were level after, s | 17; 11; 11 | 8; 9; 7 | 10, met |
| `--crowded 1.5 5 17`: worst second while crowded | 342; 643; 412 | 330; 315; 291 | About 130, **missed for two or three seconds** |
| The later seconds of that | 103 to 412 | 93 to 134 | |
| Feeds' p99, s | 2.4; 4.5; 3.6 | 0.3; 0.2; 0.2 | |
| `--silent`: the second of the loss | 430; 655; 516 | 598; 668; over 60,000 | 500, **missed, and no better** |
| The worst second after the return | 836; over 60,000; 434 | 205; 158; over 60,000 | About 140, **missed** |
| The site served after, s | Over 42; over 42; 28 | 33; 25; over 42 | 40 |
| Unanswered | 0; 678,053; 0 | 0; 0; 2,241,925 | 0 |
| Cores that the host took | 0.1; 0.3; 0.0 | 0.5; 0.1; 2.2 | |

The last run was overloaded from its first second, before any fault. **So a busy host still causes a collapse:** six replicas and their load leave the machine about two cores.
Three of the six crowded runs also had one or two seconds of 500 to 650 ms after the crowding had ended, with a pause of 165 to 283 ms. Two were of the old build. That was not traced.
[Separate machines](results/2027-01-10-separate-machines-after-the-slack-work.md) miss both goals for the worst p99, since with a site down any one disk or path delays every commit.

### Slowdowns that this work brought

An independent test of 4f2e208f found no loss or wrong answer under faults and through a rolling upgrade, and the audit's scenarios passed. It found the first two of these. **None is fixed, or has a test.**

- A read of history with attachments gets 5 to 7 MB a second on a link of 12.5, where it got 12.3. By the code, one large page counts as a queue.
- With the same tight quota on all six replicas, some refuse callers. The p99 was no worse.
- With a narrow line and a narrow path together, [the fix of S840](bugs/S840.md) adds view changes to a collapse that was there before.
