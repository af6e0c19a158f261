# Waiting for a slow disk that the cluster needs

**The problem.** With a site down, one disk whose flushes took 350 ms stopped every payment ([Z1](bugs/Z1.md)). A commit needed 1.7 s of a call's 4.
But the primary resigned after 780 ms without one, and a candidate gave up after 130 ms. Each attempt made the slow disk write another promise, which takes four flushes.
Every timeout assumed that another primary might do better, and none asked whether that was so.

| Option | Verdict |
|---|---|
| A longer timeout | No. `--timeout 1s` answered 92 to 106 payments of 160, and makes every failover eight times as slow |
| A back-off alone | Kept only as a fallback. It is blind, so each replica must fail once, and a view change on that disk takes seconds |
| Scale the timeouts by the gossiped time of a write | Designed, and not built. It needs a guess at how many writes a step takes, and a memory of slow writes that outlasts the fault, during which a real failure would be noticed late |
| Wait for whichever disk is slowest | No. One hung disk among six is ordinary, and would hide a primary that sends no batches |
| **Stop the clock while every majority needs a disk that is writing** | Chosen |

**The rule.** A replica's disk is *busy* while a write of its log or superblock has taken over a heartbeat, and for twice the length of such a write afterwards.
It tells its peers in a message of its own, so quick disks send nothing. If no replica has links to a majority without a busy disk, the time counts toward no timeout of a primary or a candidate.
The rule limits itself: if the fault is elsewhere, the disks run out of work, and the usual timeouts run. The backups' wait for a silent primary is not touched.

Three details came from asking what else could make the spare replicas useless:

- A full or empty replica has a quick disk, and cannot acknowledge, so it is left out of the count. A replica whose own disk is busy does count it. Otherwise a candidate with a hung disk would hold its voters while an empty one could have completed their majority.
- A write that fails is one write that takes ever longer. After 8 s it counts as hung, and is waited for only if no view at all could form without it. Reads then go on, which they did not before.
- A cold start of three or five replicas needs one report more than a majority's. So a candidate that has a majority and cannot choose waits for any voter that is writing.

The primary's fitness had the same fault. It resigned as `slow` every 16 s for the latency of its batches, which were slow because of a backup. That part of the latency no longer counts.

**The back-off.** A replica of the previous release reports nothing, so the fallback matters during an upgrade. A replica that has resigned for lack of progress waits four times as long,
until batches commit promptly. Before, the commit of the starting log ended the back-off. One that has resigned for slow batches does not do so again while they stay slow.
My first version forgot that at any quick batch. But the first batch of a view is always quick, since no other is ahead of it, and over 100 of each 240 calls still failed after three minutes.

**Flow control had the same blind spot,** which I found only by trying other flush times and a real load. Its windows aim for at most 1.3 s, and close if a batch takes over 4 s.
On a slow disk that is no queue, and a smaller window only lowers the rate. At 350 ms, 5,000 payments a second were offered and 61,529 calls timed out. At 600 ms one late batch closed the window to one transfer,
and it never reopened, since no batch could be prompt. The delay that the disk explains is now added to each of those limits. It is taken from the superblock's write, and not from the append's:
a wider window lengthens appends, which would widen the window again.

**The random runs found two more cases** in their first 150 seeds with slow disks. In one, a faulty replica outside the core looked like a quick spare, so nobody waited, and the plain back-off took 15 s for each view.
No list of reasons why a spare is useless can be complete. So once a replica has failed to lead, it waits for any peer that is writing. In the other, a single commit moved so far that the primary took itself for lagging, and resigned before it had answered.

## Figures

Six real processes on a file system that delays each flush, with two down. Each run sent 160 payments in 40 s, once each. These are single runs of a debug build on a busy machine, with the tiny geometry unless stated.

| Slow disk | Flush | Answered before | Answered now | Median | View changes |
|---|--:|--:|--:|--:|--:|
| A backup's | 150 ms | 147 | 160 | 0.75 s | 0 |
| A backup's | 350 ms | 0 | 160 | 1.7 s | 0 |
| The primary's | 350 ms | | 160 | 1.6 s | 0 |
| Three of six, with all up | 350 ms | 1 | 160 | 1.4 s | 0 |
| The next replica's, when the primary of five is killed | 350 ms | | 156 | 1.6 s | 1 |
| A backup's, with the standard geometry | 600 ms | | 154, and 106 without the change to flow control | 2.8 s | 0 |

The first five rows are from before that change. With it, and 350 ms, all of 5,000 payments a second were answered for 40 s, with a median of 3.0 s.

**The limit.** A batch takes three flushes, and may wait for the three of the batch before it. So single calls begin to time out at about 650 ms a flush, and sooner when a checkpoint makes the superblock take four flushes, which probably explains the six at 600 ms.
Those payments still commit, and a retry gets the answer. The simulator shows that at 2 s a flush.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### Slow disks

A view change cannot help if the next primary would need the same slow disk. A disk is *busy* while a write of its log or superblock has taken over a heartbeat, and for twice as long as that write
afterwards. Its replica tells the others. If no replica has links to a majority without a busy disk, the cluster waits for the disk (`crates/cluster/src/slow_disks.rs`):

- The primary does not resign for lack of progress, for its own late log, or for the latency that the disk explains.
- A candidate does not give up. In a cold start that needs more reports than a majority's, it waits for any voter whose disk is busy.

Full and empty replicas do not count toward such a majority. A write that has hung or failed for 8 s is waited for only if no view could form without that disk, so that reads go on.
If the fault is elsewhere, the disks fall idle and the usual timeouts run. The wait for a silent primary never depends on disks.

A spare replica may be useless for a reason that nobody can see. So a replica whose last attempt to lead has failed waits for any peer whose disk is busy, and otherwise four times as long as usual, until batches commit promptly. One that has resigned for slow batches
does not do so again for nine minutes, if they stay slow under other primaries.

## Without reports

Three fresh seeds failed where no report arrived and some links were cut ([S390](bugs/S390.md)). A scripted cluster showed that this never ended. With two replicas cut off from two others, and flushes of 170 or 333 ms,
it changed its primary four to eight times in every 30 s, for three minutes, and 64 to 234 of each 240 calls failed. With reports, at most 13 failed, once. My first guess was that a replica takes the disks that it cannot hear for quick ones. That is so, but it costs one view change.

| Change | Of 240 calls in each of two half-minutes, these failed | Views |
|---|---|--:|
| None | About 220 and 200 | 12 |
| A primary whose promises came late starts backed off, and then has the longest tenure. A tenure counts only the time in which its view was active | 179 and 151. Each primary now resigned as `slow`, and 16 s of duelling candidates followed | 5 |
| **The time that those promises took stands in for the slow disk's report, and a candidate that has failed waits for voters whose gossip has its view** | 10 and 0 | 2 |

The last row's two changes were not tried apart. The first of them replaced the longest tenure, since the existing rules for a reported disk already forbid a hand-over and excuse the latency.
The round trip is subtracted, so that slow links do not pass for a disk. The estimate lasts until a batch commits promptly, or for nine minutes.
The candidate's wait is for at most 40 timeouts, since a voter whose disk has hung looks the same. A tenure of several times the last view change was designed and not built: the lead would still have moved every minute.
