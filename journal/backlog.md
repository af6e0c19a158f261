# A backlog that outlived its storm

**The problem.** Under [random faults on separate machines](../docs/guarantees.md), three runs of `bench` (900 clients, 120,000 single transfers a second, a deadline of 40 s)
shed 1%, 5% and 11%. Two had 1.1 million transfers fail between them, and waited up to 161 s. Yet no pause was as long as 7 s, and in the check before nothing had been shed.

## What the timelines showed

- **The storm was harsher.** Less than half the offered rate was answered in 77, 100 and 126 of 295 seconds, against 60 to 74 of 277 before.
- **The cluster was not the limit.** After each pause it answered about 300,000 a second, but only for two or three seconds. Then it fell to about 140,000, with waits still at 20 s.
- **It was one client.** Losses came in two sizes. 16,000 a second is the largest client's share, and 39,000 is that of its thread in the benchmark, which sheds everyone's once it holds 500,000.
  Across distant sites that client was answered at about twice its own rate, and only after the others had caught up, since a full door shares equally among streams.

So its backlog grew until it was a deadline long. The 161 s are four deadlines: one payment and three tries at resolving it.

## Three causes

1. **A stream had a ceiling.** A client thread takes as many requests as it answers in 65 ms, and at least 2,048 ([overload.md](overload.md)). If answers take that long anyway, it never grows:
   2,048 in 65 ms is 31,000 a second, while the other eleven threads idle. That fits the timelines, but the doors' latencies were not recorded, so for those runs it is an inference.
2. **A queue that is a deadline long sent only the doomed.** First come, first served meant that each payment left just before its deadline. It ran, and its caller was told `Unknown`.
3. **Resolving was narrower than paying.** Each unknown outcome was a call of its own, 32 at once, which at 100 ms is 320 a second. The stream made thousands a second. And each call's silence moved the whole client.

The last two are a collapse. In a reproduction, ten seconds after the last fault, the cluster had been committing about 55,000 a second while 15,000 were answered.

Now a payment with too little time left fails as never sent, and `resolve` goes on the stream, where a request is sent once however many ask about it. The exception is a request on a stream that has never
answered: that is still a call, which can go elsewhere.

## Raising the ceiling

All figures below are from one shared machine, with a network namespace for each replica and data in memory. Distance stands in for whatever made the real answers slow: with sites 10 ms apart, the old code
worked off a freeze of 8 s at full load in 4. Here three clients offer 30,000 a second, and all replicas are frozen for 6 s. Overload is 48 clients with 4,000 requests in flight each, for 5 or 6 s.

| The least room | Seconds to catch up, where answers take 48; 83; 114 ms | Refusals under overload, in each run |
|---|---|---|
| 2,048 | 5; 14; 18, and in another run never | 0, 0, 0, 0, 1, 39, 64 |
| And half of what the busiest stream has | 2; 2; 3 | 948, 2,118 |
| The same, unless several streams have backlogs (b28fbb7) | 2; 2; 5 | 74, 2,440 |
| 4,096 while just one has a backlog | 4; 11; 9 | 0, 0, 2 |
| **6,144 while just one has** | 3; 3; over 15 | 0, 0, 0 |

Room that grows with the busiest stream catches up best. But under overload it seems to push answers past a timeout, where a door refuses small banks too. The one chosen cannot compound, and under overload
it answered 880,000 to 930,000 a second, against 870,000 to 900,000 without it. It is no help once answers take nearly a timeout.

## Storms

900 clients offer 120,000 a second, with sites 50 ms apart. A round is a partition of 4 s, all six killed for 3 and all frozen for 4, with 4 to 6 s between them. One run each.

| | Shed | Failed | Longest wait | Normal after the last fault |
|---|---|---|---|---|
| **One round, a deadline of 10 s** | | | | |
| Before | 82,000 | 1,768,000, with 175,000 left unknown | 43 s | Not in 27 s |
| The client mended | 0 | 380,000 | 20 s | 14 s |
| And the ceiling, as chosen | 0 | 22,000 | 12 s | 8 s |
| **Three rounds, 40 s** | | | | |
| Before | 783,000 | 61,000 | 99 s | 30 s |
| With half of the busiest stream | 398,000 | 0 | 40 s, which is what shedding counts as | 15 s |
| With b28fbb7 | **1,584,000** | **415,000** | 59 s | 17 s |
| As chosen | 285,000 | 0 | 40 s, likewise | 20 s |

No later run left an outcome unknown. With no faults, at 150,000 a second, p99 was 4.4 and 4.5 ms before, and 4.2 and 4.4 with b28fbb7.

## What is left

- **Arithmetic.** A bank that never merges, in a storm that leaves the cluster up for half the time, still falls behind: it has one thread of one door, and goes last. The Rust client merges by default, and a backlog is then a few large requests.
- **The bad run of b28fbb7 is not explained.** For the whole of one view, after a restart, the cluster answered 100,000 a second or less, where 300,000 was usual. We took no measurements inside it.
- **With sites 50 ms apart, views often fail after all six restart.** Five or six primaries in turn resigned within 200 ms with too few in touch, which cost about 2 s. That happens with the old code too, and was not seen in the one restart at 10 ms.
- None of this has run on separate machines, nor with lost packets or throttled disks.
- **Starved of processors, it does far worse.** With 14 cores for the replicas, the load and a storm's delays, half the transfers were lost. On cores shared with 18 busy threads it also
  kept changing its primary, which is [now mended](stalls.md). It still serves only a fraction of what it is offered there.
