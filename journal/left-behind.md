# Which calls a replica that lags should refuse

**The problem.** A backup refused every call while two peers had applied a gossip period more than it had. After a restart of the whole cluster, the replicas that were still replaying
turned payments away, and the backlog of flow control's seed 31 did not drain. When all replicas are short of processor time, some two are always ahead, so up to four refused.

**The rule.** The primary answers a write, so the frontend's state machine hardly matters to it. Writes are now judged by the committed log that the replica holds.
Reads are still judged by what it has applied, but it takes three better peers of six replicas, so that they can carry the callers who move.

| Option | Verdict |
|---|---|
| A longer lag before any refusal | Not tried. It would also delay the refusal on a line that has stalled, which must come within 300 ms |
| Three better peers for all calls | Not tried. A replaying replica would still refuse payments that it can serve |
| Serve writes with no state machine loaded | No. The primary drops writes that were checked against old denials, so they would wait for their deadline |
| **One measure for each kind of call** | Chosen. Seed 31 drains in 2.2 s of the 3.2 allowed |

A replica that has yet to replay a denial still holds writes until it has, or until their deadline. The rule was tested in the simulator, and not on real processes that were starved.

## A lag must last

One lag of 75 ms made a healthy replica refuse every call, and cut its feeds, for 520 ms. The black-box lab saw that at failovers, during scrubs and when the machine stalled.

Waiting for three rounds of gossip would take up to 300 ms from the first sign, which misses the goal for a stalled line. So there are two steps. A replica refuses while a gossiped position
has gone unreached for 150 ms, which is judged at each poll, and stops when it gets there. Only a lag that keeps showing keeps the refusals up for 520 ms.

My first version allowed 150 ms in both steps, which was wrong. Beside a narrow link a site lags by a steady 100 ms or so. No caller moved, and the p99 was 163 ms against 57 before the fault,
where it had been 62. So a lag of one period counts again, if it shows three times running or in over a third of the rounds. That moved half of the site's callers, and gave 140 ms against 39.
The rest of the cure was [in the relays](relays-by-site.md#relaying-stopped-too-soon). These are single quick runs.

In the simulator, batches that are held up for 140 ms cause no refusal, and a stalled line still does within 300 ms. A stall of over 150 ms can still cause one.

## A lag is not a fault

The rules above still failed the lab's *history* in most runs on busy cores ([K54](bugs/K54.md)). With eight replicas and the load on six cores, at 3,000 transfers a second,
healthy replicas refused 133 of the calls that it judges in five minutes. At 300 a second, with six replicas, a run passed. The recorded statuses showed three kinds of lag:

- The driver had stalled for up to 300 ms, mostly [on a lock](bugs/K75.md). Its peers' gossip then looked old as soon as it was read.
- Applying one batch of 8,000 took from 200 ms to over 600.
- A backup waited 1.1 s for a part of the log, while it answered statuses. Why that took so long was not found.

Each refused call would have been answered within its 4 s.

| Option | Verdict |
|---|---|
| Never refuse | No. On a stalled line, a caller that does not hedge would wait 4 s instead of 300 ms |
| Forward reads to a peer | Not tried. It needs new messages, and would load the peers just when all are short of time |
| Hold only the retries and old reads that the lab judges | No. Payments would still be refused for no reason |
| **Refuse quickly only if the lag's cause shows, and otherwise after 2 s** | Chosen. [The design](../docs/design/protocol.md#a-replica-that-is-left-behind) has the rules |

The first version brought 133 down to 58, and had four mistakes:

- It left "cut off" alone, which needed only one round of gossip to be 25 ms late. That was 50 of the 58. It now takes 430 ms.
- A silent line counted even if the primary was dead. The peers must now have been fed meanwhile.
- One large batch looked like a state machine that had stopped. The allowance now grows with the entries that wait.
- It dropped the rule for a line that is steadily late, and an old test caught that. The rule is back, but needs seven rounds running in which the log did advance.

## A primary with poor links

The lab's `blur` delays a replica's packets and loses 3% of them. On a primary that kept the lead, each backup's line stalled in turn for one or two of TCP's timeouts, and the backup refused
just before the packet came ([W271](bugs/W271.md)). A first run with `blur` alone showed nothing, probably because the primary handed over. Eight hand-overs first, which lengthen the least tenure, did show it.

| Option | Verdict |
|---|---|
| Allow more than 250 ms of silence | No. A backup whose own line has stalled must refuse within 300 ms, and two losses running take about 800 |
| Wait if the primary's gossip still arrives | No. It also does on a line that is clogged |
| Read TCP's counts of lost packets | Not tried. It would find loss without delay too, but the core and the simulator do not have them |
| Excuse `blur` in the checker | No. Callers that move get the same lines, so the refusal is useless |
| **Wait if the primary is much farther than a majority** | Chosen. The round trips are measured already |

With forty blurs of the primary in 260 s, *history* broke 63 times before, and never after. These are single runs, made side by side on six cores. The settings were `TLS=1 ARCHIVE=1 RATE=3000 SEED=1`,
no random faults, and in `FIRST` eight of `yield` and forty of `blur`.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### A replica that is left behind

A backup *lags* if its peers are still applying, and gossiped a position 150 ms ago that it has yet to reach. Every replica on a busy machine does that now and then, so its calls wait.
It refuses them at once, and says why in its status, only in these cases. Time in which its own process was stalled does not count.

| It refuses | If |
|---|---|
| Every call | Its log lags two peers, and has for 2 s, or nothing has come from a primary that feeds them for 250 ms, or it has no state machine loaded |
| Every call | Its log has kept arriving a gossip period after two serving peers', for seven rounds running |
| Every call | It has had no primary for 250 ms while two peers have had one, or has heard too few replicas for 430 ms |
| Reads | Its state machine lags three peers, and has for 2 s, or has applied nothing for 620 ms plus 0.2 ms for each waiting entry |

The 250 ms of silence do not apply if, in the last 520 ms, the round trip to the primary was over twice that to the nearest majority, plus 25 ms. The poor links are then the primary's, and its line to each
replica stalls in turn until a lost packet is sent again. A standby judges the backup that feeds it in the same way.

After a start, or after a refusal for a lag, any lag is refused until the backup has drawn level with the primary.
One that is behind only in applying still serves writes, since the primary answers them. It leaves retries to the primary too.
If all the backups are slow, or no replica has a primary, none refuses, since its callers would gain nothing by moving.
