# One congestion window for admission and replication

**The problem.** With a site down and a line that had a quarter to spare, a pause of 2 s became an outage that did not end. Both windows had a minimum of
16,000 transfers, whatever the line could carry. Each new primary was sent five backlogs, put them in front of its own acks, and resigned. There were also three controllers:
a sliding total for admission, a rate measured over 100 ms for replication, and a slow start that ran only after a batch had missed its deadline.

The simulator had no line between sites, so it could not show this. It now has one (`world/network/trunk.rs`): a rate, a router's buffer, and loss that costs TCP
round trips and rate. On the old code, with 30,000 transfers a second on 38 Mbit/s, each of three faults of 2 s was followed by 22 to 32 view changes in 12 s, and about 30% of the load was served.

## Options

Only the last was built. The others were compared by reasoning.

| Option | Why not |
|---|---|
| Keep the controllers, and lower the minimum | A rate that is measured every 100 ms takes most of a second to climb from 1,000 to a million a second's window |
| The window is what was delivered in the last span, as admission had it | Any stall longer than the span empties it |
| A target that is a multiple of the lowest recent latency, as in BBR | Under a lasting overload the lowest latency includes our own queue, and creeps up unless the queue is drained on purpose |
| **Each delivery moves the window toward its own rate sample times a target** | Chosen |

[An earlier attempt](flow-control.md#the-replication-window) at sampling each batch ran away, because batches are applied in bursts. Two things prevent that here. A delivery may move the window by
at most three times its own size, so a lucky small batch moves it little. And late deliveries pull it down again.

A sample counts the transfers that were *delivered* while the request was on its way, and not those in flight when it left. At a frontend these differ, because the fair queue lets light banks overtake.

16,000 survives as a preference: two requests of the largest size are needed to keep a slow disk busy. It now applies only if they take at most 250 ms more than the unloaded latency.

## What each change gave

Simulator, the three faults on the narrow line, view changes in the 12 s after each (pause, restart, cut):

| | View changes | Recovered |
|---|---|---|
| Before | 27, 32, 22 | None |
| The window alone, still with one connection, and 250 ms of queue allowed at admission | 1, 1, 3 | All |
| With 500 ms at admission | Not recorded, 12, 4 | Not after the restart |
| That, with heartbeats and acks on their own connection, and [relays by site](relays-by-site.md) | 1, 1, 1 | All |

Admission needs the 500 ms. With 250, a bank that sent large requests through one replica could not keep a backlog at the primary, and got 23,750 a second where its rivals got 31,000.

**Slow flushes.** Seed 44 of `make flow-control` has a superblock write of about 4 ms. Under overload it kept 77% of its peak. Adding flushes to the span:

| Flushes in the whole window's span | Kept | Small banks' p99 and its limit, ms |
|---|---|---|
| 0 | 77% | |
| 3 | 106% | 75 of 121 |
| 6 | 125% | 100 of 121 |
| 12, with 6 for one bank | | 137 of 107 |

Four were chosen.

**The rule for the disk's backlog fired by mistake** at a million a second. A trace showed large requests held back whenever a burst of 15,000 had just been sealed. Its span now includes a round trip.

**A start that was too gentle.** From 1,000, a new primary at 600,000 a second needed 200 ms to open its window, which doubled the failover's backlog. It now starts with 50 ms of the rate that it saw as a backup.

**Retries.** Only large requests were merged with their copies at the primary. Now all are, for about 5% of the primary's loop at a million entries a second. Offered 2.6 million a second, the cluster
held about 1.05 million, and 51,656 resent requests left 269 placeholders in 13 million entries (one quick profile on 24 shared cores).

## What is left

- [A170](bugs/A170.md): latency at half the peak on slow disks is set by the disk's turns, and no window changes it.
- If a path's own delay suddenly grows by more than 250 ms, the window first shrinks to 1,000 and only then learns the new delay. That costs some seconds of throughput.
- Under fair queueing the largest bank bears a whole backlog. With 28% of the traffic, a stall of 100 ms makes it wait 350.
- Sealing and hashing stay on the primary's loop. They took 17% of it, when sockets and decoding took 43%. Once those had moved, the tail came from applying.
