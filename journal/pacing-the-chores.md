# Pacing the chores

**The problem.** `target` carried its million a second, but its worst p99 was 102 to 139 ms, against a goal of 100. The tail was thought to be in applying, and a regression was suspected.

Neither was so. Side by side, with the peak cut to 11 s, 9bdf71a7 had 129, 102 and 121 ms, and f5e54979 had 118, 105 and 139. No thread was more than three quarters busy.

## Where the tail was

A temporary probe (d9f2462d) timed every job, every write and each stage of the larger requests. This is a quick profile, on 24 cores.

| Stage, ms | Median | p99 |
|---|--:|--:|
| The hold gate, for a request from the primary's site | 24 | 36 |
| **From sealing to the commit** | 41 | **95** |
| Applying | 5 | 20 |

Every slow commit came while tables were being written. Segments end at the same entry on every replica, so all four flushed together, and with a site down a commit needs all four.
Each kind of chore had an allowance of its own, far above its need:

| Bytes for each entry, at a million a second | Needed on average | Allowed | Now |
|---|--:|--:|--:|
| Flushes | 51 | 180 | 68 |
| Compactions, of one size | 13 | 140 | 64 |
| Checkpoints | 20 | 180 | 60 |

A commit takes about three rounds of an append and a superblock, and each round makes some seven trips to the device. Each trip waited behind up to twelve requests of 256 KiB, or a compaction's
read of several MiB. So a round went from 3.5 ms to 20, for a tenth of the time.

## The options

Each ran twice, on a 32-core virtual machine that ran nothing else, with 9 s at the peak and without the audit's checks. Times are inside the replicas.
**The host took cores or stalled the disk in ten of the eighteen runs,** which are in brackets, so the ranking is rough. Both runs of the old code were among them.

| p50 / p99, ms | First | Second |
|---|---|---|
| As it was | (65 / 690) | (141 / 867) |
| Lower allowances | (197 / 945) | (125 / 895) |
| Those, and one request of the chores at a time | (63 / 210) | (59 / 983) |
| Those, and reads in pieces of 256 KiB | 61 / 95 | 58 / 79 |
| **Those, with all pieces of 128 KiB** | **59 / 75** | **59 / 77** |
| The kernel's idle I/O priority for chores, with reads in pieces | (61 / 976) | 63 / 105 |
| That, with lower allowances | (100 / 921) | 64 / 88 |
| Lower allowances, and no zeros ahead of appends from 48 KiB | (164 / 885) | 66 / 111 |
| Lower allowances, with the data in memory | (65 / 128) | 53 / 70 |

In quick profiles, lower allowances alone took p99 from 132 to 104 ms. So each half gave about 28 ms, and the result is 6 ms from having no disk at all.
Two round trips, 40 ms, are the floor.

I/O priority was no better, works with only some schedulers, and lets a storm of reads starve a flush for ten seconds.

## Slow disks

One request of 128 KiB at a time is only 128 MB/s on a disk that takes a millisecond. So a task takes turns only for four steps after it last had to wait for its allowance.
If turns make it too slow, it stops waiting, and so stops taking them. That is reasoned, and was not measured on such a disk. State transfer, loading and the offline tools never take turns.

The allowances used to double at a million entries a second, to keep full batches from stalling. They now grow with the cube of the load, and pass the old ones at 4 to 5 million.

**The price** is that a checkpoint is finished later, so a restart at a million a second may replay about half a million more entries (calculated). At 150,000 a second the lowest rate applies, much as before.
Work that is spread out also outlasts a burst. In the simulator's `flow_control 15 1`, a small bank's p99 just after a flood rose from 29 to 108 ms over the commits that include this change, and in seed 31 from 22 to 65. That was not bisected.
