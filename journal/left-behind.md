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
