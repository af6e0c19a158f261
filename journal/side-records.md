# Taking the record, and then the superblock, out of the disk's turns

**The problem.** An append, its superblock and the commit's record took turns on each disk. On slow disks that broke `make flow-control` ([A170](bugs/A170.md)), and at the peak
the three writes and their queueing were over half of a payment's wait ([the timeline](timeline-of-a-payment.md)). Three attempts had reordered the turns, and none had gained.

**The result.** Simulated p99s on slow disks at half the peak fell by a sixth to a half, and now pass. `make flow-control` [still fails](#the-rest-of-flow-control) in two overloads. On the benchmark's fast disk, `peak`'s p50 fell by about 8%, for 3% more processor time.
**The goals for `peak` and `mixed` are still missed:** [the last section](#the-gaps-that-remain) says by how much.

## Why turns cost so much

If a cycle's fixed writes take *F*, and the data keeps the disk busy for a share *ρ* of the time, the cycle takes *F* / (1 − *ρ*), and the slowest payments wait for two or three cycles.
The failing scenarios have *ρ* near 0.6. A trace of seed 6 put 49 of 78 ms between a batch's arrival at a backup and its flush. No order of turns changes *F*. Taking a write out of them does.

Turns exist for one reason: a power cut must not destroy both the newest superblock and the end of the log. There are two ways to write beside an append without that risk.

**A side record** has only a commit point, in a file that a start never uses to judge the log's end. It is two extents and one flush, where a superblock is three and two.
The commit rule and the messages are unchanged. `testing/log-choice` already makes a record a step of its own that changes only the commit point, so the model needed no change.

| Where it could go | Why not |
|---|---|
| The next append's end marks | It would wait for that append, which is the long write |
| The spare slots, with the same sequence number | One pair cannot hold the last record while the next is written, and every power cut would endanger the spares |
| Free blocks of `superblock` | Without io_uring, flushes of one file wait for each other. Buffered and direct writes would also meet in it |
| **A file of its own, with two pairs** | Chosen |

A record names the flushed superblock's head and the next one's, by hash, so it cannot be added to another log. My first idea, a sequence number, fails when a disk is rolled back and reaches that number again.
If the file is lost, or both slots of a pair are, up to two heartbeats' records go without a sign. Before, losing `superblock` or its newest pair did the same, and that now keeps the side record.

**An overlapping superblock** is written as a critical one: the spares, a flush, and then its own pair. A start already handles that beside debris, so the format is the same.
[An earlier design](commit-path.md#overlapping-the-log-and-the-superblock-not-built) needed a new bound in every superblock.

## In the simulator

Each figure is the p99 at half the peak, as a percentage of its limit, from one run. The limits follow each run's own peak.

| Seed | 6 | 15 | 30 | 35 | 44 | 48 |
|---|--:|--:|--:|--:|--:|--:|
| Before, from A170's figures | 126 | 109 | 104 | 115 | 124 | 132 |
| Side records alone | 98 | 88 | 99 | 129 | 98 | 104 |
| With overlap, and batches of 400 sealed early | 70 | 77 | 72 | 96 | 96 | 71 |
| With later seals, and overlap only under 80 blocks | 67 | 54 | 68 | 78 | 92 | 64 |
| **With overlap under 256 blocks, as landed** | Not noted | Not run | Not noted | 97 | 96 | 71 |

A shorter harness with fixed loads compared the options. Its figure is the mean of ten p99s of 150 ms each, and every row has side records.

| Seed | 6 | 35 | 48 | |
|---|--:|--:|--:|---|
| Side records alone, in two spans | 104, 99 | 122, 115 | 94, 93 | |
| Sealing twice in an append's time | 106 | 115 | 94 | The padding takes the gain |
| Sealing whenever the last block is nearly full | 87 | 104 | 93 | Not kept: it needs every queued request's exact size |
| A replica that is not among the first four skips its superblock | 103 | 117 | 98 | No gain |
| Overlap with no second copy (unsafe) | 69 | 83 | 63 | The bound |
| Overlap while appends take twice a superblock's time | 79 | 97 | 79 | |
| **One and a half times** | 77 | 89 | 75 | |
| That, and batches of 400 sealed after a linger | 70 | 78 | 79 | |

I expected side records to be enough, and then sealing. The simulator's disk does not slow one job for another's blocks, so it flatters both kinds of overlap. **No real disk that is short of bandwidth was timed.**

## On real processes

One build with [switches](side-records.patch) ran the variants in turn, three times, on an idle 32-core machine with one disk. The loads had 300,000 accounts, and 4 or 5 s at their peaks.

| Load | Variant | p50, ms | p99 of the median second | µs a transfer |
|---|---|---|---|---|
| `peak` | All off | 9.9, 10.0, 10.2 | 15.5, 16.4, 17.2 | 85, 84, 85 |
| | Side records, overlap and batches of 400 | 9.9, 10.0, 9.6 | 17.2, 16.9, 16.0 | 90, 89, 88 |
| | **Those, and no seal during the primary's superblock** (two runs) | 9.5, 9.0 | 15.7, 14.5 | 88, 87 |
| `mixed` | All off | 32.5, 31.5, 31.2 | 47.6, 46.6, 46.6 | 67, 64, 65 |
| | Side records, overlap and batches of 400 | 32.5, 32.0, 31.0 | 52.7, 47.1, 46.6 | 73, 70, 71 |
| `target` | All off | 61.4, 60.4, 62.5 | 77, 75, 76 | 19.0, 18.6, 18.9 |
| | Side records, overlap and batches of 400 | 65.5, 61.4, 60.9 | 83, 73, 75 | 20.2, 19.7, 19.8 |
| | **Those without overlap** | 60.9, 58.9, 59.9 | 79, 70, 75 | 19.8, 19.6, 19.6 |

Overlap lost on this disk, so it now needs appends of over 2.5 ms. That limit was set after these runs, and the last row of `peak` was not tried with the other loads.

With a site down and one disk at 30 ms a flush, p50 was 119 ms against the goal of 140 (`site-down-slow-disk` at fb932584, one run on six cores).

Side records alone gained nothing in `peak`. My explanation, which was not traced, is that six replicas saturate the one device, so shorter cycles only make more requests of it, and cost processor time.
The gain came with sealing later. A batch used to be sealed as the primary's append ended, and then waited a millisecond for the superblock, while requests that just missed it waited for a whole cycle.

## The rest of flow control

The six seeds were not the only ones. The others had not been run since the windows last changed, and running them found these:

| Seeds | Miss | Cause | Fix |
|---|---|---|---|
| 10, 37, 40, 47 | Small banks' p99 under overload, by 3 to 24% | On a narrow link the window took its own queue for [late heartbeats](short-of-cores.md), and grew by ten times that | Lateness counts up to twice the time from commit to applied. A first limit, of a round trip and a flush, mended only seed 10 |
| 10, 22 | A flood kept 55% and 61% | [One large request at a time](hold-floods.md#one-large-request-at-a-time) took quick flushes for spare bandwidth | It also needs an eighth of a full batch's latency to be applying |
| 19 | It kept 89% under overload | Turns, and early seals that counted requests with no room | Only requests that fit count, and overlap goes up to 256 blocks |
| 28 | The primary resigned | Among equally saturated disks its own drifted half a second behind | A log that is growing and near is excused while the window is full |
| **0, 7** | **Small banks' p99 under overload: 66 ms of 61, and 126 of 120** | Probably the overlap up to 256 blocks. With 80 they had 49 and 94, in an earlier build | **None** |

My guess for the last was that a superblock waits behind a long append once 256 blocks are unrecorded. Letting it go changed neither figure. Both seeds have requests of over 9,000 transfers.
The next thing to try is no overlap while the first unrecorded batch is large, with which seeds 3, 12 and 19 kept 92, 95 and 99%.

The first two fixes were not timed on real processes, where they could weaken the rules that they limit.

**No one build has run all 200 cases.** The build that landed as 102bbb9d ran 58, and four successive builds ran 184 between them, including all 50 at half the peak. Seeds 35 and 44 pass by only 4%.

A small bank's p99 just after a flood, which [pacing was suspected of raising](pacing-the-chores.md#slow-disks) to 108 and 65 ms in seeds 15 and 31, was 22 ms with side records alone and 15 ms in a later build.
The pacing was not changed for that, and the rise was not reproduced or explained.

## The gaps that remain

These are medians of the short runs above. The reference server's figures are from [earlier runs](the-commit-thread.md#the-peer-links), and the causes from [the timeline](timeline-of-a-payment.md).

| | Goal | Measured | Cause |
|---|---|---|---|
| `peak`: p50 | 3.9 ms, twice the reference | 9.2 ms, 4.8 times | Three durable writes in a row take about 3 ms on the shared device, and waiting for the seal 1.5. A dozen hand-overs between threads, the clocks and applying take the rest: with no disk at all it is 6.3 ms |
| `peak`: worst p99 | 10 ms | 15 to 17 ms | The same path. The p99 is 1.6 times the p50, as the reference's is, so there is no separate tail to remove |
| `peak`: processor time | 60 µs, 2.4 times | 87 µs, 3.5 times | Client threads take about half, and the driver a third. Their profiles are flat, and much is waking and system calls |
| `mixed`: p50 | 22 ms | 32 ms | Holds and posts wait about 9 ms for a third clock. Without that gate it is 22.5, and the disk hardly shows |
| `mixed`: worst p99 | 35 ms | 47 to 53 ms | The gate, and three crossings between sites for a request from another site |

Removing a round is not open to us: [two rounds lose payments](commit-path.md#two-rounds-on-every-disk-rejected), and even no records at all gained only 25%.
