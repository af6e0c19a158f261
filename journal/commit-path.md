# Making commit records cheap

## The problem

A payment needs four acks, and then four superblocks that record them ([A53](bugs/A53.md)). Only the primary counted either, so between sites a payment took two round trips or three
([A180](bugs/A180.md)). It also took three turns on each disk, and with a site down and one disk at 30 ms a flush its p50 was 270 ms.

[The results](results/2027-01-08-commit-path.md) time each variant by itself. [commit-path.patch](commit-path.patch) has them all as switches, and applies to 01131df2.
Figures that are only on this page are quick profiles from a busy machine.

## What was built

| Change | Gain by itself |
|---|---|
| Distant backups count acks and records, and frontends answer from their own state | 10 ms of 39 in `mixed`, which is one round trip |
| The superblock that makes the fourth ack also records the commit | None on equal disks. With the row above, the slow disk's p50 was 168 ms (one run; the 270 is from bd276b04) |
| Without io_uring, a superblock's two files are flushed at once | That p50 went from 168 to 120 ms (one run each) |
| One flush for each file, from a thread that also checks the names | 15 to 35% of the disk's time, below. None that shows in `peak` |

A model that had not written 01131df2 read it before it was timed, and found no fault. Clusters with two and with four replicas of bd276b04 held every promise of the audit across three sites, while each replica led in turn.

**Reads.** A backup can now show an entry before the primary has heard four acks. Making it wait for the primary's record would have kept reads as they were, and cost half a round trip.
So it waits only for the primary's ack, and the primary's read index covers that. On full disks this would have turned a read into a view change, where one backup is silent and two lack the batch.
But nobody shows a batch without four records, so the primary counts itself as a third replica with none.

**With a site down** the far site's frontend gains nothing by answering itself. It needs the near site's records, which arrive with the primary's answer.

**In one site** backups do not count. It triples the small messages, for a gain that was 5 to 13% in three comparisons and a loss of 11% in a fourth. That is worth timing again on a steady machine.

**The simulator's checker was wrong, and at first it looked like the protocol.** A few seeds started a replica with a commit point that only three superblocks covered. In the one that was traced,
the fourth was the replica's own, which had landed during the crash. If that sector is lost again, the record goes with the ack. No report or ack is sent until the superblock has been rewritten.

## Two rounds on every disk: rejected

The idea was to announce a batch once the log is flushed, and then write one superblock with both the head and the commit point.

C records X, which A, B, C and D have flushed, and the power fails. A's and B's copies are damaged, which beyond a superblock's head looks like a torn write. A, B, E and F start without X, as they must after any power cut.
C's record is now false, although no disk is wrong. In `testing/log-choice`, 296 of 75,352 starts then formed no view from right disks.
Random histories found no loss in 20,000 tries, but a scripted one does (`false_record.rs`): C no longer supports the real log, so two disks of a copy replace a later payment, where today's rule waits.
The chosen rule had no loss and no stall in 11 million starts within the bounds.

I found no two-round design without false records, since one fault can make a finished first round look torn. A record could be marked as tentative, and be given up to a later view. But C cannot tell that
history from one in which X was answered and A and B are old. It would have to overwrite what today it keeps, or stop with no wrong disk. The gain is 8 to 12% in `peak` and 5% in `mixed`. I had expected a third.

**No records at all** is 25% faster in both loads, and gives up A53.

## Overlapping the log and the superblock: not built

A power cut could then destroy both, so a start would need another bound on the lost head. Each superblock could name the furthest head that its successor may have.
Timing came first, and settled it: 7 to 10% slower in `peak`, and about the same in `mixed`. Six replicas share one device here, so more writes in flight only make each slower.
It may pay on disks with a long delay and much parallelism, which were not measured.

## Fewer synchronous writes

The device has no FUA, so each `RWF_DSYNC` write is a write and a flush. A small program made one batch's writes in a loop. These are medians in µs:

| Append, then superblock | Six writers | One |
|---|---|---|
| 2 and 3 synchronous writes, as before | 1,409 | 651 |
| 1 and 3: the end marks in one write | 1,221 | 628 |
| 1 and 2: no stamp either | 984 | 574 |
| 1 and 1 | 764 | 548 |
| **All five extents, and one flush for each file** | 1,200 | 428 |
| The same, with the stamp left to the other file's flush | 969 | 337 |

So sharing flushes gains as much as dropping the second mark would, and changes no byte that [A2](bugs/A2.md), [A16](bugs/A16.md) or [A22](bugs/A22.md) relies on. The last row is durable on ext4, but no standard says so.
[An earlier try](where-a-payment-waits.md#attempts-on-the-disks-part-which-all-lost) at a shared flush lost, because the flush cost a wake-up of its own. A thread that may block needs none from the loop.
It also checks a name with one call for each file, before and after, where the loop made three for each extent.

## The order of writes

Three more variants ran in turns at 60,000 a second, beside a base of 13.7 ms. A record that waits for a queued append had 15.0. A primary that leaves records to its backups had 13.2, and both together 13.1.
None is beyond the noise, so none was kept. Chaining an append and its superblock on the writer's thread was not tried.
