# Readings of the clocks that travel with requests

A primary that wakes from a suspension with both its clocks stopped cannot know that it slept. Holds have waited for fresh readings since [C19](bugs/C19.md). Posts did not,
so such a primary accepted a post that was sent after its deadline. That takes one wrong clock, and two are allowed.

## What any rule must pay

The ledger decides a post by its entry's time, which is fixed when the batch is sealed. So only clocks that were read after the bank sent the request, and heard before the sealing, can help.

Readings in acks come too late. A backup that finds a stamp stale can withhold its ack, but the next view keeps the batch. It could annul the post only if nobody had been answered,
and with two replicas down nobody can know that. To every replica, a post that was sent after the pause also looks exactly like one that was sealed just before it, which must stand.

## Posts

| Option | Cost | Verdict |
|---|---|---|
| The gate for holds: three clocks | A round trip for every post, and one to the next site for those that enter at the primary's | Closes every case, but posts were to gain no round trip |
| The frontend's wall clock, sent with the request | None | Fails if that clock is slow while the primary sleeps |
| **The frontend's upper bound, sent with the request** | 18 bytes a message | Chosen. That bound rests on all the clocks, so a wrong wall clock does not lower it |

The primary admits a post once its own upper bound is within 50 ms of the frontend's, or above it. Otherwise it asks for the clocks, and the answers correct its readings.
A post that enters at the primary itself has passed no other machine. It waits for the first peer's bound, which is a round trip inside the site. No rule can avoid that one.

**What is left.** The primary and that one peer must both have been suspended, with all their clocks stopped, and the post must pass before they hear a third replica.
Closing that needs the first option: in `HoldGate::pop_ready`, treat a post as a hold.
