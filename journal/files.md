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

## Ballast

When another program takes the last block of every disk, a batch can be left on a minority. The next view can neither drop it nor copy it, so reads stop too. A replica
now holds a sixteenth of its reserve in a nameless file, and lets go of it as writes to the log need it (e6dacd3). We filled six small ext4 file systems at a stroke under 10,000
transfers a second, and then froze the primary; five times each, in turn, with a temporary switch:

| | Replicas that answered reads, of six | And of five, with the primary frozen |
|---|---|---|
| Without | 6, 6, 6, 5, 4 | **0, 0, 0**, 5, 5 |
| With | 5, 4, 5, 4, 4 | 5, 5, 5, 5, 5 |

One or two now stop answering, we think because the others commit a little more after they have seen that they are full; clients go elsewhere. A program that is still writing can take what is let go
before the log does, and a replica that restarts on a full disk has no ballast. Space allotted to the log's own files would be safe from both, but needs the next file to exist before its time.
