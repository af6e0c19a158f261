# A170: on slow disks, recording every commit breaks flow control's limits

**Status:** fixed

**How it showed.** After [A53](A53.md)'s fix, `make flow-control` misses in 11 of its 200 runs. No share was unfair, and every backlog drained in time.
Nine of the runs pass if commits are not recorded first. Seed 30 misses because of this round's other changes too, and seed 35 already missed at 2245b39e.

| Seed | Measure | Limit | Now | Without the wait | At 2245b39e |
|---|---|---|---|---|---|
| 6 | p99 at half the peak, in ms | 77 | 109 | 62 | 47 |
| 9 | The same | 66 | 72 | 56 | 35 |
| 15 | The same | 55 | 61 | 45 | 29 |
| 30 | The same | 34 | 36 | 35, missed | 24 |
| 35 | The same | 28 | 42 | 34, missed | 30, missed |
| 44 | The same | 43 | 57 | 34 | 28 |
| 48 | The same | 87 | 96 | 79 | 50 |
| 15 | Share of the peak kept under overload | 90% | 87% | 102% | Just missed |
| 19 | The same | 90% | 86% | 92% | 99% |
| 44 | The same | 90% | 79% | 91% | 95% |
| 44 | Share of its rate that a flood keeps | 70% | Just missed | 77% | 79% |

Each limit depends on the peak that its run measures, and the table has today's. Other fixes had already used most of the margin.

**Cause.** The superblock and the log take turns on a disk, and a commit now needs a second turn. A record waits for the log write in progress, and the next log write waits for the record.
These scenarios' disks take 0.4 to 1.2 ms to write one block. Seeds 6, 35 and 44 have one site, so distance is not the cause.

**Fix.** Records no longer take a turn, and nor do superblocks on a disk that is short of bandwidth. [side-records.md](../side-records.md) has the design and the figures. No limit was changed.
The p99 at half the peak now passes. Under overload, small banks' p99 was then still 66 ms against 61 in seed 0, and 126 against 120 in seed 7.
Both passed once [the log went first on the disk](../the-log-goes-first.md), with the same limits. Which of its changes did that was not traced, and the whole of `make flow-control` has not been run since.

**A first attempt.** Widening the window's spans by a round trip and 10 ms changed nothing in seeds 9, 15 and 48, and [A171](A171.md)'s attempt did not help 9 or 48.

Letting a record wait for the superblock write that follows a queued append made 6 of these 11 runs pass, but it is no fix. It lowers one bank's peak, in seed 15 from 110,000 to 90,000,
and the loads and limits follow that peak. With the peak restored by A171's attempt, seeds 6, 9, 15, 44 and 48 missed their p99 again, at 93, 72, 61, 51 and 110 ms.
Only the throughput under overload really gained: seed 44 kept just under 90%, and seed 15 kept 104%.

What is left is to make the record cost no turn of its own, for example by carrying it in the next append. That changes the format, and what a start may trust.

With [cheaper records](../commit-path.md), at e241127d, seeds 9, 15 and 19 pass. Seeds 6, 30, 35, 44 and 48 still miss their p99, with 96, 36, 33, 57 and 114 ms, and 44 and 48 miss under overload too.

**A second attempt,** after distant backups began to record unasked and the windows were [replaced](../one-window.md). At 9bdf71a7, 149 of the 200 runs finished in the time allowed, and ten missed.

| Seeds | Miss | Now |
|---|---|---|
| 6, 15, 30, 35, 44, 48 | p99 at half the peak: 101, 58, 35, 29, 54 and 104 ms, against 81, 55, 34, 28.6, 43 and 83 | Open |
| 48 | It kept just under 90% under overload. Seed 44 now passes | Open |
| 1, 15 | A small bank's p99 beside a flood was 324 and 420 ms, against 245 and 330 | Fixed: 192 and 262. Large batches are written singly while a small one waits for its record. Those floods keep 80% and 91% of their rate |
| 31 | The backlog did not drain in time. Two replicas that were still replaying turned callers away, and these banks never move | [Fixed](../left-behind.md), and not caused by records |

Nothing that the primary can do helped the p99. Wider windows changed nothing. Sealing less often gave 97, 58 and 106 ms in seeds 6, 44 and 48, and sealing every 1.5 ms gave 122, 60 and 268.
Letting the record wait for a queued append gave 95, 51 and 89. By my estimate a payment waits for about three turns of the disk, where the limits allow two and a half, and most of a turn's fixed cost is the superblock's.

**A third attempt** combined two ideas that had each failed alone: a record waits for a queued append of under 80 blocks, and batches are sealed often enough that one is queued.
These are p99s in ms at f5e54979 or 26cd87b8, with [the switches](../timeline-of-a-payment.patch). Bold ones pass.

| Seed | 6 | 15 | 30 | 35 | 44 | 48 |
|---|---|---|---|---|---|---|
| The limit | 80.7 | 55.0 | 33.5 | 28.6 | 43.4 | 83.2 |
| Unchanged | 101.1 | 57.7 | 35.1 | 29.2 | 54.2 | 103.9 |
| Sealed every quarter of an append's time | 81.4 | 58.1 | 34.1 | 29.2 | 50.4 | Missed |
| Every half | 84.5 | 57.5 | **32.1** | **27.8** | 47.6 | 104.1 |
| Every five eighths | **76.9** | 60.8 | **32.9** | 30.7 | 48.1 | 105.7 |
| Every three quarters | 83.8 | **53.7** | 35.2 | 29.3 | 51.4 | Missed |
| Once in each | 95.2 | 56.7 | 34.6 | 29.1 | 48.3 | 107.1 |
| Every half, even if the disk is free | **73.7** | 64.3 | **33.0** | 33.8 | 46.1 | 109.4 |

None was kept. Which seeds pass looks like chance, the flood of seed 44 then kept only 68% of its rate, and real processes on a fast disk gained nothing.
A model of the disks' turns (`lab/turns.py` in the patch) ran 15 policies for ten times as long, and none met the limits of more than one seed. With no stamp it met four, but not those of 15 and 48.

The simulator charges each extent and each flush a full delay, one after another, so a superblock costs six delays. On a ring its extents and its flushes overlap, and it costs about two.
Seeds 6 and 44 have long delays, so they may overstate the real cost. The simulator was left as it is.

At 8eefa592 those six seeds miss with 102, 60, 35, 33, 54 and 110 ms, and the flood of seed 44 keeps 69% where it needs 70. Only they and seed 31 were run.

**Test.** `half_the_peak_is_served_promptly_in_small_requests_on_slow_disks`, `small_banks_are_served_promptly_in_an_overload_with_large_requests`

**Cost.** Format: one more file, from level 4. Speed: 3 to 9% more processor time on a fast disk.
