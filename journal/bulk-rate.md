# What bounds full batches

**The problem.** The audit's `bulk` ran at 1.1 million transfers a second, against a target of 1.5 million or half the disk's ceiling, and a tenth
slower than the baseline. `bulk-40m` ran at 0.91, against 1. **Neither number is reached reliably now.** The disk is the bound, and we use nearly all of it.

All figures are from 32-core virtual machines (AMD EPYC), a fresh one for each sitting, that ran only six replicas and the load. A temporary probe timed each job.
The host took under one core unless it says otherwise. *Before* is 4421df0; *after* also reuses spent files (54fa93b).

## The disk has two speeds

Every run began at 2 million a second, and most fell to 0.6 after twelve seconds or so. So does a program that only appends and flushes
(`scripts/bench/capacity.py ceiling`), in MB/s for each three seconds:

    1896  1972  861  485  478  460  495  487  515  532

It looks like a cache in the host, that fills. One machine gave 2,600 for the whole half minute, and when the slow stretch comes, and for how long, varies from run to run.
That decides a run's mean more than any change of ours did. In turn, on one machine:

| | First | Second | Third |
|---|---|---|---|
| The disk alone, over 30 s, MB/s | 1,249 | 819 | 823 |
| So its ceiling, at six times 100 bytes, in millions a second | 2.08 | 1.36 | 1.37 |
| `bulk` before | 1.35 | 1.15 | 1.14 |
| `bulk` after (a9a02da, and the ballast) | 1.22 | 1.17 | 1.11 |
| MB/s that it wrote, and read | 760, 110 | 743, 106 | 697, 96 |

That is 59%, 86% and 81% of the ceiling, so half of it is met, as it was before. **There is no gain in the mean.** In other sittings the new code gave 1.64 (with two cores
stolen), 1.24 and 1.33 over 26 s, and 1.40 over 30. With the data in memory, the old code gave 1.89 over 15 s.

`bulk-40m`, in turn: 1.00, 0.92 and 0.96 before; 0.82, 1.07 and 1.05 after. Both ran at 1.2 to 1.5 while the disk was quick, and 0.5 to 0.8 while it was not.

## The bytes

Written for each transfer, on each replica. Merges read as much again as they write, and in a longer run there would be larger merges too.

| | Log | Outcomes | Index | Merges | Snapshots | In all |
|---|---|---|---|---|---|---|
| A million accounts, before, with a disk that keeps up (memory) | 49 | 12 | 22 | 17 | 26 | 126 |
| Before, on the disk, where most checkpoints were skipped | 49 | 12 | 21 | 17 | 7 | 106 |
| After | 49 | 12 | 22 | 17 | 4 | 104 |
| 40 million accounts, after | 49 | 13 | 22 | 17 | 25 | 126 |

On a disk of 820 MB/s, 1.5 million a second leaves 91 bytes for writing and reading together: hardly more than what is kept for good. So there it needs a
smaller format, and not better scheduling. Neither of these was built:

- **Half of each key in the index**, with the log read to confirm a hit, would save some 16 bytes written and 8 read. But a bank can choose its IDs, so the half would have to come
  from a strong hash, which costs about as much as writing the index does now.
- **Snapshots of only the accounts that changed** would save most of the 25 bytes with 40 million accounts, and more at the peak, where none is skipped and they come to about 110.
  A checkpoint would then be a chain of files, to fetch, mend and recompute.

Later, [rosters](rosters.md) took the second of those savings by another way. `bulk-40m` now writes 104 to 108 bytes a transfer, and ran at 1.09, 0.96 and 1.06 million a second. The best `bulk`
on a disk is 1.53 million in the audit's whole run (f659242), and with the data in memory it is 2.45.

## What was changed (58b67b3)

With the disk at its quicker speed, the one chore that wrote chapters was busy 91% of the time, since each of its steps waits for four writes and a flush in turn.

- A chapter's volume and its run are now separate chores, and two chapters may be under way. Applying had waited for chapters for 3 to 8% of the time, and in the runs that we probed it no longer did.
  A primary that waits looks slow: there were needless view changes in three of the old code's runs, and in none of the new's.
- A merge reads four steps' worth of each input at a time, and a chore in a hurry writes a whole MiB at once: 1.64 and 1.49 million, against 1.38 and 1.32 with 256 KiB. Two runs each, so it may be luck.
- A snapshot of 4 MiB or more waits for eight times its size in log, or for 10 million entries as before. With a million accounts that is a fifth as many, which single transfers gain from too.
- The desk refused large requests once one had waited 260 ms, which a slow disk alone can bring about: up to 8 refusals in a run. It now allows a second (d19e06e), and there were none in four runs.

The most memory in `bulk` went from 507 to 555 MiB to 470 to 514.

## Wrong guesses

These were tried with temporary switches, and never committed.

| Guess | Trial | Millions a second |
|---|---|---|
| The regression came from making `apply` wait for chores sooner | The old backlog of 3, and no pacing | 1.21, and the same fall. We did not run the baseline again, so its lead is unexplained; it is less than the spread between our own runs |
| Merges and snapshots are what slow it | Neither, at all | 1.31, and the same fall |
| A flush for each MiB of a volume is costly | Only one, at the end | 1.68 and 1.68, which nearly convinced us; then 1.27, 1.40 and 1.46, against 1.64, 1.24 and 1.33 |
| | One for each 4 MiB | 1.40, 1.21 and 1.32, against the same three |
| Files that grow side by side are fragmented | `fallocate` them first | 1.13 and 1.19, against 1.22 and 1.17 |

Flushing at the end would also have been unsafe as it stood: steps move between threads, and a lost write is told to the thread that made it ([files.md](files.md)).

## The last figures

At edf1d87, on a disk that took 1.6 GB/s for 27 GB and then 480 MB/s, `bulk` ran at 1.37, 1.63 and 1.66 million a second, and the baseline in turn at 1.71, 1.41 and 1.68. `bulk-40m` ran at 0.99, 1.34 and 0.87.
It writes 14 GB before it starts, and 640 bytes a transfer on six replicas, so the slower speed bounds it at 0.75 million once [the host's memory is full](peak-latency.md#what-bounds-it).

At a5e3aa8, on an EPYC host, `bulk` ran at 1.26, 1.27, 1.33, the baseline in turn at 1.35, 1.15, 1.47, and `bulk-40m` at 1.15, 0.73, 0.69. Alone, that disk took 820 MB/s in one trial, which would bound `bulk` at 1.35 million.
