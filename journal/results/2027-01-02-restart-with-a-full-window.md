# Restarting with a full ID window, 2 January 2027

The goal is a restart within 20 s. **It was met in five runs of nine, on a machine that had more work than cores.** The median was 18 s.
It has not been measured on an idle machine, or from a disk.

A full window has over 5 billion keys, which would take too long to write. So a patched build, which is not in the repository, wrote one
run's filter and fences at their real size: 299 million keys, 511 MB. On starting it loaded that run 18 times, 9.2 GB in all, by the
usual code, with every block verified. Every look-up then probed those 18 filters as well as the real ones.

The ledger had 40 million accounts. The replica was killed just before a checkpoint completed, so it had about 15.7 million entries to
replay. The time is until it answered a read. Its files were in memory, and it ran at a nice value of -8. The 32-core virtual machine
was busy with other work, with a load average of 33 to 59.

| | Loading jobs | Seconds, in each run | Processor seconds | Peak MiB |
|---|--:|---|--:|--:|
| One replica, no window | 8 or 10 | 11.7, 17.5 | 24 to 26 | 4,083 |
| One replica, full window | 1 | 55.9 | 101 | 12,843 |
| One replica, full window | 8 | 14.4, 24.8 | 100 to 105 | 12,921 |
| One replica, full window | 10 | 14.1, 14.8, 18.0, 29.3, 35.3 | 92 to 111 | 12,905 |
| A backup of three under 150,000 transfers a second, full window | 10 | 11.9, 22.2 | | 13,027 |

The nine runs are those of the last three rows. The one-replica runs all started from copies of one directory, so their spread is the
machine's. The last row is `benchmarks/capacity.py restart --replicas 3`.

- Loading the filters takes about 30 processor seconds, much of it the kernel zeroing pages.
- Probing them adds about 3 µs of processor time to each transfer, in the replay and in normal running. It is spread over eight threads.
- With the C library's allocator, which was replaced that day, the loading threads queued for the kernel's lock on the address space.
  Restarts then took 18 to 49 s.

## What this leaves out

- **The disk.** Reading 9.2 GB takes 3 s at 3 GB/s, and 18 s at 500 MB/s. After a crash of the process alone, the filters are unlikely to
  be in the page cache, because nothing reads them while it runs.
- **False positives.** The made-up runs had no keys to read. Real ones would cost a read for about one transfer in 230.
