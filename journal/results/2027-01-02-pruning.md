# Pruning

Single runs on one machine with 32 cores, which other work kept at a load of 20 to 60. All data was on a RAM disk, and the stores were directories.

## Faults with an archive

The outside audit, with `MENDLOG_ARCHIVE`, `MENDLOG_KEEP=0s` and `MENDLOG_GEOMETRY` set, at commit 998fa0e. Every promise that each workload exercises held.

| Workload | Geometry | Epochs deleted | Closing replay |
|---|---|---|---|
| `faults` | `tiny` | Not counted; 37 were sealed | 350,992 entries in 0.4 s |
| `payments` | `tiny` | 20 | 252,698 in 0.7 s |
| `mixed` | `small` | 9 | 5,814,773 in 4.5 s |

`mixed` missed its latency goal, with 1,409 ms against 40. The load generator was itself up to 1,265 ms late, so that says nothing about the archive.

A later run of all three, at a load of up to 105, kept every promise too. It deleted 28, 17 and 8 epochs, and `mixed` missed its latency goal again, with 32.5 s.

## The soak test

Six replicas and 25 ID windows, just before commit 19e5e53, at a load of 120 to 240. **It passed.** The [samples](2027-01-02-soak.csv) are [plotted](../../docs/performance.md#the-soak-test).

| | Second five windows | Last five | Within a tenth |
|---|--:|--:|---|
| Disk | 49.0 MiB | 49.9 MiB | Yes |
| The index's memory | 0.9 MiB | 0.9 MiB | Yes |
| Resident memory | 143.3 MiB | 152.6 MiB | Yes |
| A restart, in CPU time | 240 ms | 230 ms | Yes |
| A restart, by the clock | 329 ms | 350 ms | Yes |

The first request's retry got its first answer in every window, and the whole log was replayed at the end. Resident memory still rose by 6%.
A second run, at 664c3fa, passed too: disk use went from 49.5 to 49.2 MiB, resident memory from 144.1 to 150.3 MiB, and a restart from 290 to 135 ms.
The runs before the first all failed, at loads of 20 to 300. [The journal](../allocator.md#pages-that-threads-keep) has the causes.

| Code | Resident memory, MiB | A restart by the clock, ms |
|---|---|---|
| Threads keep their spare pages | **147 to 185**; **171 to 196** | **144 to 214**; 187 to 156 |
| Threads release them | **141 to 157**; **138 to 157** | **296 to 423**; 316 to 243 |
| All threads hand over all their pages, which was not kept | **139 to 156** | **271 to 377** |
| Threads release them, and removed tables leave the cache: the run above | 143 to 153 | 329 to 350 |

## One epoch at its real size

One replica with the standard geometry and no archive, at commit 4c107af, with two changes for the trial. The benchmark gave each transfer a
reference of 34 bytes, so that full batches took about as much log as single transfers do. The first large compaction was not held back, as it normally is to stay within the memory budget.

| | |
|---|---|
| The epoch | About 322 million entries, on 1 million accounts, written in 195 s |
| Its size | 25.8 GB of log, 4.4 GB of segment indexes and 7.3 GB of index, so 37.5 GB. Its own table is 40 KiB |
| Merging its eight runs into one | 11 MB/s for the first 2.2 GB, under 150,000 transfers a second, and then 170 MB/s with no load. At the slower rate it would take 11 minutes, and it is due after 18 |
| Resident memory | 1,070 MiB at most before the merge, 1,472 at its end, and 935 after it |
| The index's memory | 1.76 bytes for each of 362 million entries |
| A restart after `kill -9` | 3.7 and 3.0 s, until all was applied |
