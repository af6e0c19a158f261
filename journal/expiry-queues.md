# Expiry queues, and millions of holds due at once

**The problems.** With 20 million holds open, a post took about 3 µs, much of it in a search of its bank's B-tree that nothing could prefetch.
And the primary logged 2,000 expiries for each commit, so between distant sites 20 million would have taken eight minutes.

## The queues

Snapshots, the state hash and `ListOpenHolds` all need a bank's holds in order of deadline, starting from any hold. A bank may give every hold its own timeout.

| Option | Outcome |
|---|---|
| A timer wheel that drops closed holds lazily | Not built. Most holds have long timeouts and close at once, so their dead entries would stay for a day. A page of a listing would have to sort a whole slot |
| A list threaded through the holds, with a sparse index | Not built. Walking it is one dependent miss for each hold |
| **Unsorted chunks of 32 in a linked list, and each hold's place recorded** | Chosen. Closing clears a bit, in two lines that can be prefetched. A chunk is sorted when it is read |

A B-tree remains, as each queue's directory of chunks. It is touched when a chunk splits or merges, and by a hold that goes in neither the last chunk nor the one used before.
Neighbours merge when they have 24 holds or fewer, or a bank could keep one hold in each chunk.
A new last chunk begins just above the full one's highest key. Had it begun at the new key, falling deadlines would have got a chunk each.

In quick profiles, posts with up to 20 million holds open ran at 0.83 to 1.17 million a second, with [the other changes](apply-pipeline.md).

## Several lots in flight

A cursor for each queue lets a search skip the holds whose expiries are in flight. It is dropped whenever nothing is in flight, and a search that is not full ends the backlog.
So a hold that lands behind the cursor waits for that backlog at most.

| How many lots | Outcome |
|---|---|
| A fixed number | Not built. Distant sites need 50, which a slow machine in one site would put in front of every payment |
| In proportion to the quickest commit | Not built. It mistakes a slow state machine for distance |
| One more for each quick lot and one fewer for each slow one, where slow is 1.5 times the quickest plus 5 ms | 300,000 to 480,000 a second in quick profiles, with three replicas 20 ms apart on a busy machine. The applying threads were a quarter busy, so I infer that jitter counted as congestion |
| **The same, with twice the quickest plus 10 ms** | Chosen. [On an idle machine](results/2027-01-08-apply.md), 680,000 a second. The stricter rule was not run there |

**A mistake.** I first dropped the rule that no search starts while the state machine is behind where it has been. A test of a primary that replays its log caught it.

One test relied on 40,000 expiries taking over 1.4 s. Its honest hold now falls due just after the flood, and must expire before half of it.
I shortened its timeout and left the expected deadline, which allowed a second more. A review of changed tests found that.

## Longer turns

In a profile of the primary, applying took 57% of the time and searching 30%, and the two exclude each other. A search took nine holds from each of 900 queues and sorted them by deadline, so each expiry touched another queue.
A queue that the cursor has passed before now gives 64 holds in a turn, and they stay together. A queue that has just fallen due still goes first.
That gave 740,000 and 640,000 a second against 660,000, so it showed no gain in rate, but payments' p99 fell from about 73 ms to 56.

One bank's backlog has a stricter test of a slow lot, which [F12](bugs/F12.md) explains.

The limit now seems to be one lot for each write of the log. [Sealing a full lot at once](expiry-queues.patch) gained nothing before the longer turns: 15.1 s against 15.2 for 10 million.
After them, quick runs of 4 million on a very busy machine took 4.5 and 7.3 s with it, and 6.0 and 6.9 without.

It was later timed in turns on 14 cores of a shared machine, with the data in memory. Four million took 6.2 and 5.6 s with it, and 5.3 and 5.1 without. So the log's writes are not the limit, and the patch stays out.
What is left is the primary's applying and searching, which exclude each other.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### Expiries

Each bank's holds wait in a queue, in chunks of 32 that are ordered by deadline. A hold's place in its chunk is recorded, so closing it needs no search.

The primary logs up to 2,000 expiries in a batch, taking from the overdue banks in turn. It normally looks for more once those have been applied.
During a backlog it goes on from where it stopped, and has several such batches in flight:

- A batch that is applied within twice the quickest one's time, plus 10 ms, allows one more. A slower batch allows one fewer.
- Expiries never exceed 1.3 million a second.
- Only one batch is in flight while applying is near a stall.
