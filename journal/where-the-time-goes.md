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
