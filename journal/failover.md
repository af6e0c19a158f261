# Shortening the pause that a fault causes

All real-process figures here are from one 32-core machine that others were using, at a load average of 35 to 85. Virtual times
are from `sim/tests/cluster/failover.rs`, with the shipped timeouts.

## Noticing a failed primary

**The problem.** A view change takes about 6 ms, and a fail-over took 135 ms in the simulator and about 180 ms with real
processes. The rest was the timeout. A killed primary with 20 million accounts was no quicker to replace than a frozen one (a p99 of 124 and
139 ms in that second), probably because its sockets close only once the kernel has freed its memory.

| Option | |
|---|---|
| Lower the timeout | Not tried. Some twenty other waits are multiples of it, and 50 ms is too little for sites 50 ms apart |
| Faster heartbeats, or a phi-accrual detector | Not built. Under load the gaps are about 2 ms, but traffic can stop at any moment, so a wait below the heartbeat needs more heartbeats from an idle cluster |
| **A second, shorter wait that only starts a pre-vote** | Two heartbeats, or four round trips, lengthened by false alarms. See [the design](../docs/design/protocol.md#failure-detection) |

Four round trips is what a view change costs. Waiting as long as the remedy costs is never worse than twice the best choice.

**What failed.** At first a primary that heard no majority for the short wait simply resigned. An existing story, in which every
link goes from 0 to 80 ms at once, then failed: the round trip on record was still the old one, and the needless view change cost
four of the new ones. The backups had not made that mistake, because a pre-vote takes a round trip, and by then the heartbeat
had come. So the primary now only reports its isolation, and the pre-vote decides.

**Result.** In the simulator, writes resume within 100 ms after a power cut, a freeze, a partition, deafness, or the loss of the
primary's site. With real processes, a shortened `failover` (20,000 transfers a second, data in memory) had a longest pause of
58 ms, and no view change but the four that its faults called for.

**The price.** A primary that stalls for 50 to 130 ms is now replaced, twice, before the wait has grown.

## A restarted replica that did not count

**The problem.** With 20 million accounts, two replicas had been back for 3 s when the primary died, and writes stopped for 2.5 s.

A replica was confirmed only once it had read its whole log back to the checkpoint, and a large ledger makes checkpoints
seldom. I could not reproduce the 2.5 s, but with about 4 million transfers in the log, confirmation took 0.3 to 0.5 s from
memory, 0.75 to 1.1 s from the disk, and 2.1 to 2.4 s when all six read the one disk together.

That check protects no rule of the protocol. Heads are reported and acknowledged from the record, and a replica that has been up
for a month has equally unread blocks. The contract asks a start to check *the end* of the log. So a replica now counts after the
last 16 MiB, and checks the rest meanwhile. One that is rebuilding still needs all of it, since those blocks are not known ever to
have been there. In the story, the pause went from 1.2 s to under 200 ms.

**This is only half of the wait.** After the change, replicas that had been down for 5 s at the peak still took 1.0 to 1.1 s to be
confirmed on the shared disk. They must also copy and flush all that they missed, which rule 11 does require, and that is pulled
2 MiB at a time. A long absence may therefore be what caused the 2.5 s. I did not make that copy faster.

## A cold start that took several views

There were two causes, and one run of that ledger on the disk showed both. View 3 began 0.8 s after the start, and its primary
resigned because nobody had finished the check above, so nothing committed. View 4's primary made way 9 s later for a backup that had
finished its replay first.

| Option | |
|---|---|
| Excuse a primary while it loads | Not built. One view, but writes wait for that replica, which may be the slowest |
| **Do not stand while loading** | One view, led by the first replica that could answer anything |

The same run afterwards took one view, which began after 11 s, when the first replay ended. The pause was the same as before
(13.3 s against 13.7, of which 2 s were the outage).

The price is that a replica which is behind starts to catch up only once there is a view. The first answer after an outage
still waits for a replay of the log since the last checkpoint, which this does not shorten.

Views that fail for 2 s after a restart with sites 50 ms apart did not appear, before or after the change: one view began, 0.6 to
0.7 s after the first start. One candidate often yields to the next, since turns are 25 ms apart.

## What damage costs a payment

In `rot`, payments meet damage only when a duplicate ID is looked up in a damaged block of the index. All later batches then
waited, until the good copy had been fetched, written and flushed. They now go on as soon as it has arrived, from the cache.
What is left is one round trip and a peer's read.

The machine was too busy to measure `rot`'s ratio. Note that the audit itself flushes each of the 600 sectors that it damages, on
the disk that the replicas share, and a run without damage has none of those flushes.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### How long a silent primary is given

| Condition | Wait |
|---|---|
| Its connection has closed, or it has resigned | None |
| The cluster is steady | 50 ms: two heartbeats, or a third of the timeout if that is more |
| A majority is more than 12 ms from the primary | Four round trips, which is what a view change costs, up to the timeout |
| Two false alarms in the last 33 s | Twice the shorter of the two longest, up to the timeout |
| The view is less than a second old, as this replica has seen it | The timeout |
| This replica has just been stalled itself | The wait starts again, up to the timeout |
| Most links keep stalling for longer than the timeout | Up to eight timeouts. Replicas log `TimeoutRaised` |
| Several views in the last 33 s have lasted under a second | One timeout after two or three, and one more for each later one, up to eight |

A wait shorter than the timeout is the *suspicion timeout*, and any wait beyond it is the *extra timeout*. Every batch counts
as a heartbeat. A *false alarm* is a silence that lasted over one and a half heartbeats and then ended within the timeout,
whether or not it caused a view change. Each replica gossips the wait that it wants, and all use the longest wait that at least
three ask for. The primary's request alone is enough when it rests on what only a primary can measure: the round trip to a
majority, and silences of a majority.

### What a suspicion does

A backup that suspects its primary takes part in a pre-vote, and does nothing else. It keeps following the primary until it
promises a later view or the whole timeout has passed. So if the primary is heard before four replicas agree, the suspicion
costs nothing.

A primary that hears no majority for the suspicion timeout does not resign. It marks its heartbeats `isolated`, and the backups
begin a pre-vote. If the fault is only that the primary cannot receive, the pre-vote succeeds at once. If every link has become
slow, an ordinary heartbeat arrives first and cancels it. The primary resigns by itself only after the whole timeout.

### Who campaigns

Replicas campaign in turn, one heartbeat apart, beginning after the last primary. A successor that the primary has named goes six heartbeats before the rest. One that is unfit to lead waits six timeouts
more. One that is loading its state machine after a start still votes, but does not campaign until it has finished, or has made
no progress for a second. Its log is checked in steps of 2 MiB, so that a slow disk still shows progress. So after a cold start the first replica to finish loading leads, and one view change is enough.
