# Writes as effects, and sealing when the disk is free

## The problem

A payment waited 2.7 times as long as with a server that only replicates and flushes. Part of that was the write path. Each append
and each record was a job, which woke a thread, which woke the loop again. And a batch waited 1.5 ms after the last, whatever the
disk was doing. [The design](../docs/design/write-path.md) describes what replaced both.

The real figures below are from one virtual machine with six replicas on one ext4 disk, at a load average of 60 to 85 on 32 cores.

## The ring against one thread

All replicas switched between the two every 150 ms, in a debug build at 30,000 transfers a second. These are the medians on three of them,
from the writer's taking a write to its result.

| | One thread, µs | The ring, µs |
|---|---|---|
| Append | 785, 794, 757 | 496, 627, 516 |
| Record | 694, 867, 600 | 504, 698, 506 |

In one release run of each at 60,000 a second, a transfer took 2.1 context switches and 77 µs with the ring, and 2.8 and 81 µs with
the thread. I had feared that two synchronous writes of the record's twins would be slower than one flush of both. They were not.

The ring takes only the common case, and declines the rest. So new files, ballast and names have one implementation, which every replica uses
daily, and large batches go the way that they did before.

Two hazards turned up in thinking it through, and not in a test. Checking that a file still has its name can block, so the ring uses `RESOLVE_CACHED`.
And a killed process's writes can land after its lock on the directory has gone, so the ring holds a lock of its own.

## When to seal

Each batch is padded to a block, and a transfer sent singly at 60,000 a second may take 150 bytes of disk. That leaves about 109 for the log.
The options were run in the simulator, with single transfers at random moments and links of 0.1 ms. Each cell has the median wait in
ms, and the log's bytes for each transfer. A commit makes about seven calls to the disk there.

| Rule | Calls of 10 µs | 100 µs | 200 µs | 600 µs | 100 µs, at 150,000 a second | 100 µs, at 5,000 |
|---|---|---|---|---|---|---|
| A linger of 1.5 ms, as before | 1.49, 90 | 2.19, 91 | 3.26, 90 | 9.28, 74 | 2.23, 74 | 1.99, 542 |
| When the disk is free | 0.83, **560** | 2.03, 102 | 3.38, 91 | 8.74, 74 | 2.05, 89 | 1.83, 1,095 |
| That, and 0.75 ms apart | 1.09, 100 | 1.93, 99 | 3.38, 91 | 8.74, 74 | 1.94, 87 | 1.72, 1,024 |
| That, and spaced by padding | 1.03, 112 | 2.03, 101 | 3.42, 91 | 8.74, 74 | 1.92, 85 | 1.91, 621 |
| The same, not waiting for the record | 1.03, 112 | 2.07, 103 | 3.50, 91 | 9.28, 74 | 1.94, 85 | 1.92, 621 |
| **The same, waiting 1.5 ms at most for the record** | 1.03, 112 | 2.04, 101 | 3.42, 93 | 9.28, 74 | 1.92, 85 | 1.91, 621 |

No spacing at all is ruinous on a fast disk. A fixed gap is as quick as spacing by padding, but bounds nothing: it doubles the padding at low rates,
and batches that just spill into a second block would break the limit. Spacing by padding keeps the bound that the linger gave, 46 bytes at that rate, for any
arrivals. The fastest disk reaches that bound, and its 112 is a little over the allowance: the simulated entries are of another mix. Real replicas under the outside audit's mix
stored 139 bytes a transfer in all with their data in memory, against 127 with the old rule, and 136 to 139 on the disk.

I had expected more from this than 0.15 to 0.45 ms. Once a disk's two writes take about as long as the linger did, the rule changes nothing.

The wait for the record is limited so that the primary's own hiccups stay out of the tail. For the same reason the wait for the log, which was
a third of a heartbeat, was afterwards made three of the disk's usual writes. The table was made before that.

## Zeros in the background were not built

They were [built later, measured and removed](where-a-payment-waits.md#attempts-on-the-disks-part-which-all-lost).

One append in twenty takes zeros with it, and in the run above those took 3 to 4 ms at the median. So there is something to gain. Both ways cost too much:

- **In the same file,** zeros would be in flight along with a record. A power cut that destroyed both would leave the replica unsure of its head.
- **In the next file,** prepared under another name, they are safe. But a replica would hold 64 MiB of zeros at all times. That is nothing in service, but it adds
  18 bytes to each transfer of a first minute at 60,000 a second (worked out), and there are only 11 to spare.

Replicas take their zeros at different batches, so a quorum seldom waits for them, and the primary stops waiting for its own.

## Pacing inside a job was deleted

Steps of chores used to be cut into pieces with sleeps between, for six replicas on one device ([sharing-a-disk.md](sharing-a-disk.md)). The budget still spaces the steps, and
volumes are still written 256 KiB at a time. Its removal was not timed.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### When a batch is sealed

The primary seals what is waiting as soon as its own disk is free, since a batch that is sealed earlier would only wait
for the disks. A batch of 2,000 transfers does not wait at all, and one of 400 waits for `--linger` at most unless the replication window is full. The rule is in `crates/replica/src/request/batch_timer.rs`.

| The primary's disk is | The time from the last batch is at least |
|---|---|
| Free | `--linger` × the average padding of a batch ÷ 4 KiB |
| Writing the superblock | Three times `--linger`, which is 1.5 ms |
| Writing the log | Three of its usual writes, but from `--linger` to a third of a heartbeat. While the replication window is full, and for 100 ms afterwards, at least two thirds of a usual write |

The first row bounds padding to one block in each linger, however fast the disk is. The other rows bound the wait: the
backups can commit without the primary's disk, so a stall of that disk must not stop them.

Between distant sites, batches are also at least a quarter of the round trip apart, not counting its first 3 ms, and up to three times `--linger`. With sites 20 ms apart that is 4 ms,
and only a batch of 4,000 transfers, or a request of 2,000, does not wait. The round trip is the lowest that a majority has lately taken.

### Disks that are short of bandwidth

Batches that arrive during a superblock's turn lengthen the next append, and so the one after. While appends take over 2.5 ms and one and a half times as long as a superblock,
and fewer than 256 blocks are unrecorded, superblocks are therefore written beside the appends. Each then goes to the spare slots first, so that a power cut leaves a copy.
That doubles its time, which is why a disk with bandwidth to spare keeps the turns (`crates/replication/src/superblock_writer/overlap.rs`).
Between distant sites, appends must also take one and a half times the gap between batches, since shorter ones leave no batches waiting.

### Writes are effects

The core asks for each of these writes with `Effect::Write`. It holds a `DurableWrite`, which says only which blocks
go where. The result comes back through `Replica::finish`. Writes that take several steps are jobs: filling a hole in the
log, and a superblock that also goes to the spare file.

The server's writer (`crates/server/src/disk/writer.rs`) has one thread for side records and one for the rest, so the driver makes no call to the file system. It has two ways to make a write.

| | Used for | How |
|---|---|---|
| The ring (io_uring) | Up to 1 MiB within an existing file, whose name is durable | A direct write for each extent, all at once, and one flush for each file |
| Ordinary calls | Everything else: new files, growing a file, large writes, a full disk. All writes, if there is no io_uring | `pwrite`, then `fdatasync`, then a flush of the directory if the name is new |

A batch has five extents: its blocks, its second end mark, two slots and the stamp. They take three flushes, of which the last two overlap. The stamp is alone in its
file, so it is written with `RWF_DSYNC`. A side record adds two extents and one flush.

A write on the ring counts only if all of these hold. After an I/O error the core tries again later. In the other cases
the writer makes the whole write again at once, with ordinary calls.

1. Every extent was written in full and flushed, with no error.
2. The file still has its name, both before the write and after it.
3. No other thread's flush failed meanwhile.

**A write on a ring can outlive its process.** If it landed after a restart, it could undo a later write. So the ring
holds a second lock on the data directory, which the kernel releases only once the ring's last write has ended, and a start
waits for that lock.

### Zeros ahead of the log

A write that makes a file longer costs the file system several more trips to the device. So a small append that passes the
end of its file also writes 256 to 512 KiB of zeros, and the next few dozen appends only overwrite those.
The zeros double the log's bytes, so they stop while the appends that extend the file average 32 KiB or more.
On ext4 and XFS, up to 4 MiB are then allocated ahead without being written. That halves an append's writes to ext4's journal, and lets the ring take it.

The zeros are part of that append, and must not be written in the background. They could then be in flight together with a
superblock, and a power cut that destroyed both would leave bad blocks beyond a lost head, which startup could not interpret.
