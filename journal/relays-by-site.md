# A batch crosses each line once

**The problem.** With [smaller windows](one-window.md), the simulator's narrow lines still had view changes. Relays were chosen in turn among all backups, so with a site down
a batch crossed the only line twice: as two copies, or there and back. Small batches always went twice.

## Options

| Option | Why not |
|---|---|
| A setting that names each replica's site | One more thing to get wrong, when round trips already show it |
| The primary serves its neighbours, and one distant relay serves all the rest | It needs no knowledge of the peers' sites. But a bad line to one site would delay the other site too |
| **A relay for each site, with sites inferred from round trips** | Chosen. Backups report their neighbours to the primary |

The cost is that the primary sends three copies of a large batch, where it sent one. A million entries a second need about 2 Gbit/s from it (calculated).
Small batches still go directly, until a site lags by 80 blocks or about 50 ms.

## Two storms that were behind the first

**Pulls.** With the line tightened to 26 Mbit/s, one fault in three never recovered: 74% of the load was served. A count of bytes by kind showed answers to pulls filling the line. A backup's notice
overtook the batch that was queued for its neighbour, so it timed out and pulled from the primary. That answer was late too, and was asked for again every 250 ms.
A backup now waits much longer for a running neighbour, and a repeated large pull backs off. The two were added together.
The longer wait at first applied even to a neighbour that had stopped hearing the primary, whose fault then held up its healthy partner. It now ends with that neighbour's next gossip.

**Copies for the dead.** In a shortened `target-failover`, the new primary lost its quorum twice within two seconds. My first guess was the switch to distant counting, which comes at about that time.
It was not. A new primary took every backup to have its starting log, and sent the frozen one up to 32 MB. The audit's proxy buffered that, and its memory grew by 120 MB in a second.
I infer that it stalled every link meanwhile. A real line would have been filled likewise. A silent backup that is not needed now gets nothing.

| Shortened `target-failover`, quick profiles on 24 shared cores | Worst p99 |
|---|---|
| Before, three runs | 4,456, 1,229 and 1,491 ms |
| Nothing for the silent, pulls from a neighbour, and an inherited first window; one run, with 3 s more between the faults and a faster apply | 406 ms |

## Real processes

One quick run each of the lab for gray failures, at 60,000 transfers a second with an MTU of 1,500. They include the control connection and BBR. No answer was wrong, and nothing failed.

| Case | Before | After |
|---|---|---|
| A site down, 65 Mbit/s, a pause of 2 s | No recovery | 1 view change, and normal 3 s after the pause |
| A site down, 40 Mbit/s | 4% of the load | All of it, at a p99 of 200 ms |
| A site down, 1% loss | 4% of the load | All of it, at a p99 of 56 ms |
| 1% loss everywhere | Pauses of 5 s | No view change, and a p99 of 59 ms |

## Wrong in my own tests

The first model of loss made a packet that was lost twice wait 200 ms, which caused view changes at 2% loss. Linux finds a lost retransmission from later packets, so each loss now costs a round trip.
The lines' rates were set three times, since the load's need fell from 25 to 15 Mbit/s with relaying, and I first left out the acks' share of it.

## A bad relay took its neighbour out of service

The black-box lab choked or blurred one backup's link. In seven faults of seven, its healthy neighbour refused every call. The lag made the site's small batches go through relays,
the two took turns, and a log is accepted in order. So both were as slow as the bad one, and their logs could not tell them apart.

| Option | Verdict |
|---|---|
| Relay small batches only if the whole site lags | Not tried. Large batches are always relayed |
| Send directly to a backup that had to pull | Not tried. A backup waits 750 ms before it pulls, and on a narrow line two copies are the problem |
| **Prefer the backup that has least often trailed its neighbour, in blocks or in heartbeats** | Chosen. Heartbeats are not relayed, and a bad line delays both backups' alike |

The count decays, so one hiccup of the healthy backup does not hand the turns back. A restarted backup trails in blocks, so it does not relay for some seconds either.

In the simulator, with one backup 200 ms late, its neighbour refused for 1.8 s of 2, and now never does. One run of the lab with this change, and pulls that avoid the last primary, had two chokes, a blur, and seven kills
of the primary beside two standbys. No healthy replica refused anything. The standbys' refusals at a failover never showed in the simulator, so their cause is not proven.

## Relaying stopped too soon

Small batches were relayed only while a site lagged. On a line with room for one copy and not two, relaying ended the lag, which ended the relaying. So the site stayed just at the threshold,
with the line's queue full. Nobody had noticed, because [one lag of 75 ms](left-behind.md#a-lag-must-last) sent the site's callers away. Relaying now goes on for 5 s after the last lag.

With a site down and 40 Mbit/s, the p50 went from 124 ms to 54, and the p99 from 248 to 99 (one quick run each). The price is one more hop within the site, for 5 s after any lag.
On starved cores that was all the time. Its effect on `mixed` was not timed by itself.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### Narrow and lossy lines

Replicas that are within 3 ms of each other count as one site. The primary sends a large batch to one backup at each other site, which relays it to
its neighbours. So the batch crosses each line once, and the primary sends three copies in a cluster of three sites. In a cluster at one site it sends one.
Small batches go directly to every backup, which saves a hop. They are relayed too until 5 s after a site was last more than about 50 ms behind, which halves the load on its line.
A site's backups take turns, unless one has lately trailed its neighbour in receiving blocks or answering heartbeats. So one bad link does not slow the whole site.

A batch that is merely queued must not be fetched again, since the copy would lengthen the queue. A backup therefore waits up to 750 ms for a neighbour
that still hears the primary and has skipped nothing, and a large pull that goes unanswered is repeated at doubling intervals.
A backup that is far behind pulls from its neighbour first. One that is silent, and that the others commit without, is sent no batches.
Heartbeats and acks have a connection of their own.
