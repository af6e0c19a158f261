# Single transfers: where `peak` and `mixed` stand, and why

**The problem.** The goals for `peak` are 3 times the reference server's p50 and twice its processor time. The goal for `mixed` is 1.75 times its p50.

**All three are missed, and nothing on this page is in the product.** No variant shortened the wait by more than 5%. Three save 5 to 13% of the processor time, and lengthen `peak`'s wait.

The loads were shortened to a million accounts and 6 to 40 s, at 150,000 a second. Six replicas shared one real disk, on machines with 32 virtual AMD EPYC cores. The audit checked every run of mendlog, without its scrub.

## Against 24aac7d3

| | p50, ms | The median second's p99 | µs a transfer |
|---|---|---|---|
| `peak`: the reference server | 1.89 | 2.9 | 23.3 |
| 24aac7d3, alternately with the next row | 10.24; 10.37 | 16.1; 16.4 | 84.3; 84.3 |
| With level 6's pipeline | 11.01; 10.88 | 17.9; 16.6 | 83.3; 82.5 |
| The same, in two later runs with a profiler | 10.24; 10.88 | 16.1; 18.9 | 82.4; 83.2 |
| `mixed`: the reference server | 13.05 | 22.3 | 14.7 |
| 24aac7d3 | 31.49 | 49.2 | 65.2 |
| With level 6's pipeline | 32.51 | 48.1 | 69.0 |

So `peak` is at 5.8 and 3.6 times the reference, and `mixed` at 2.5. **The new pipeline may have added up to 6% to `peak`'s p50, and 3% to `mixed`'s.** There are too few runs to be sure, and I found no cause.
The suspects were the wider spacing of forwards and of distant batches, and undoing them gains 2% in `peak` and nothing in `mixed`.

## Where `peak`'s processor time goes

| Threads of six replicas | µs a transfer | What is in it |
|---|--:|---|
| Clients' sockets | 28 | The kernel's writes are 25% and its reads 14%. The `h2` library is about 20%. Decoding a transfer is 3% |
| Drivers | 27 | The primary's is 96% busy, and a backup's 62%. Sockets are 15%, waking other threads 11%, and applying small batches 12% |
| Durable writes | 9.5 | About 240 µs for each of 1,000 writes a second on each replica, nearly all in the kernel |
| Resolving and applying, in their pools | 8 | Batches of 420 entries, on cores whose caches are cold |
| Reads | 4 | 820 jobs a second on each replica |

**The kernel alone takes 34 µs, and the goal for the whole is 47.** The reference server spends 21 there, with two writes for a batch and no ledger. [Our own HTTP/2](own-http2.md) would save about 7.

## What was tried

All replicas changed variant together every 300 ms, [as for the driver](the-primarys-driver.md#how-it-was-measured), which has the patch. The wait is from a call's decoding to its reply. Changes under 2% are noise.

| Variant, by itself | `peak`: processor time | p50 | `mixed`: processor time | p50 |
|---|--:|--:|--:|--:|
| The driver's turns are at least 150 µs apart | −6%; −5% | +3%; +5% | | |
| 300 µs apart | −11% | +18% | −13% | −1% |
| Client threads poll every 2.1 ms, and not 0.7 | −8% | About +0.7 ms, outside what was measured | | |
| Clocks are asked every 0.5 ms, and not 1.5 | +1% | −2% | +2% | −1% |
| Forwards are always 250 µs apart | 0% | −2% | −2% | −1% |
| No gap between distant batches | | | 0% | 0% |
| No jobs inline | +1% | −1% | | |
| The primary writes its control links on another thread | +3% | −4% | | |
| The primary reads its live links on another thread | +4% | −3% | | |
| Requests are prefetched, and have one allocation | −1% | 0% | | |
| The allocator's next free block is prefetched | −1% | −2% | | |

One more run of `peak` is left out. Its host took 4.8 cores, and its p50 was 21.8 ms.

I expected a primary's driver that is 96% busy to be much of the wait. It is not: taking its sockets away gains 3 to 4%, as [an earlier attempt](the-commit-thread.md) also found.
[Over half of the wait is the three durable writes](timeline-of-a-payment.md) on a shared disk. In `mixed`, a hold needs two round trips, which are 20 ms of the goal's 23, until there is [a third clock](a-third-clock.md).

**Spaced turns look free in `mixed`,** and cost 2 ms in production and 1.7 in `peak`. A rule that could tell those apart was not found in time. [The driver's pace](the-drivers-pace.md) has since found one.
