# Readings of the clocks that travel with requests

A primary that wakes from a suspension with both its clocks stopped cannot know that it slept. Holds have waited for fresh readings since [C19](bugs/C19.md). Posts did not,
so such a primary accepted a post that was sent after its deadline. That takes one wrong clock, and two are allowed.

## What any rule must pay

The ledger decides a post by its entry's time, which is fixed when the batch is sealed. So only clocks that were read after the bank sent the request, and heard before the sealing, can help.

Readings in acks come too late. A backup that finds a stamp stale can withhold its ack, but the next view keeps the batch. It could annul the post only if nobody had been answered,
and with two replicas down nobody can know that. To every replica, a post that was sent after the pause also looks exactly like one that was sealed just before it, which must stand.

So a request that enters at the primary's site, which has two replicas, must wait for a round trip to another. Both of the site's machines may have slept.

## Options

| Option | Wait | Verdict |
|---|---|---|
| Three wall clocks, read after the primary has the request | A round trip to the next site, always | The old gate. Kept for peers of the previous release, and for bounds that disagree |
| For posts, the frontend's upper bound alone | None | Built first (85f3ed28). Fails if the primary and the frontend both slept, which is two wrong clocks and so within the promise |
| The frontend's wall clock, and the primary's and its neighbour's | A round trip in the site | The obvious design, and unsafe. A request can lie in the sleeping primary's socket while the frontend's slow clock is corrected and the neighbour's goes wrong. All three readings are then low, and no more than two were ever wrong at once. One fast clock would also bring back the long wait |
| The date in the bank's own ID, as the third clock | A round trip in the site, wherever it enters | Not built. The promise would rest on banks' clocks |
| **Those three replicas' upper bounds** | A round trip in the site | Chosen, for holds and posts. A bound rests on all the clocks, and is low only if its replica was asleep when the request was sent. Three low bounds are three wrong clocks at that one moment |

The gate has a queue for each frontend, so a request from the primary's site holds up none from elsewhere.

## Checks

`arrival_model.rs` tries every order of faults and readings for one request. It accepts the first and last options, and finds the second and third unsafe.
It also failed the old gate at first, which used a reading for as long as the request waited, although a corrected clock counts as wrong for only 2.2 s. The gate now drops such readings.

`hold_gate.rs` in the simulator's tests suspends the primary beside each other wrong clock, through each frontend. With sites 20 ms apart and one down, it also shows that a hold through the other
site takes at most 3 ms more than a plain payment, even with one slow and one fast clock. It used to take a round trip more. Through the primary's site it still does, and now a post does too.

On real processes in that layout, the carried bound [took p99 from 75 to 57 ms](results/2027-01-08-holds-and-reads.md), and left p50 at 50.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### A primary that has just been suspended

Until it hears its peers, such a primary would stamp too early. So a request that places an ordinary hold, or posts any hold, needs clocks that were read *after it reached the cluster*
(`crates/replica/src/request/hold_gate.rs`). A request that waits for them delays no other.

The request needs the upper bounds of three replicas, the primary among them, and is stamped no earlier than they allow. A replica's bound is too low only if that replica has just been suspended too.
The frontend's bound travels with the request, and the primary asks for the rest. Below level 4, or if the bounds disagree, it uses three wall clocks that it reads after it has the request.

| The request enters at | It waits for |
|---|---|
| Another site | A round trip to the primary's neighbour, or to the next site if that replica is down |
| The primary's site, if that has only two replicas | A round trip to the next site |
| Any replica of a cluster in one site | A round trip within the site |

A standby's clock cannot be the third. A whole site can be suspended together, and that is only two of the voters.
