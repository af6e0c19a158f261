# Real files

**The problem.** An append that makes its file longer must flush metadata too, and every payment waits for one.

Six writers on ext4 without a journal, each appending 16 KiB a thousand times a second with direct I/O and
`fdatasync`; two runs, on a shared machine whose tails (3 to 8 ms at p99) had no steady order:

| | Median, µs |
|---|---|
| Append | 650, 547 |
| `fallocate` first | 442, 519 |
| Write the whole file with zeros first | 322, 315 |
| Pad an append with zeros up to the next 256 KiB | 313, 304 |

Padding gets all of the gain with no background work, and `430866e` builds it. In six side-by-side pairs of
clusters at 20,000 a second, the median was 1 to 11% lower with it every time, and p99 was lower in three and higher in
three. It wrote 282 bytes a transfer against 197, and would approach double with smaller batches. The machine was so
overloaded (medians of 50 ms and more) that a quarter of a millisecond could not show.

**Not kept** (`40244af`): the wear is certain, and the gain in the tail is not shown. It deserves another trial on a quiet
machine, and on a file system with a journal. (It had the first, and was kept after all: [peak-latency.md](peak-latency.md).)

## What a flush promises

The kernel reports a failed write-back once, to whoever flushes first. A repair and an append can share a file, so the
repair could take the error and the append be acknowledged. Flushes of one file therefore take turns, and a failure is
also told to every thread that had written since the last one. Deleting or replacing a file that has unflushed writes
counts as such a failure. To notice that, each call asks the directory for the name's inode.

Large files are removed in steps of 16 MiB, so that freeing one does not hold up other flushes. That was a precaution, and
when it was measured the steps proved sixteen times too large ([peak-latency.md](peak-latency.md)).
