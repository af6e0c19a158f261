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
