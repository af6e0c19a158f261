# What all the fixes cost

2245b39e against 5e0173bb, alternately, three times each, with no warm-up, on an idle 32-core virtual machine (AMD EPYC) with one disk. The loads were the
audit's `mixed` and `bulk` in full, and its `peak` **cut down** to a million accounts and 20 s at 150,000 a second, [as before](2027-01-02-cost-of-the-first-fixes.md).
The full `peak`, with 40 million accounts, was not run, for lack of time. Every run held all the audit's checks, and `peak` and `mixed` kept up with the rate offered.
5e0173bb is the commit that records every commit first ([A53](../bugs/A53.md)). Later fixes were not timed. Nothing was tuned.

| Load | Figure | 2245b39e | 5e0173bb |
|---|---|---|---|
| Short `peak` | p50, ms | 5.7, 5.6, 6.1 | **10.9, 12.2, 16.4** |
| | p99 in a typical second, ms | 12.7, 12.5, 14.3 | **17.4, 21.3, 27.4** |
| | Worst p99, ms (goal 10) | 26.1, 25.9, 19.2: missed | 20.2, 36.4, 31.5: missed |
| | Processor time for a transfer, µs | 75, 73, 75 | 76, 72, 73 |
| | Bytes written for a transfer, by replica 0 | 237, 237, 233 | 253, 243, 233 |
| | Cores taken by the host | 0.2, 0.4, 0.7 | 0.5, 2.2, 3.3 |
| `mixed`, three sites 10 ms apart | p50, ms | 16.3, 16.3, 16.3 | **45.6, 46.6, 47.6** |
| | p99 in a typical second, ms | 24.6, 23.8, 23.8 | **60.4, 61.4, 63.0** |
| | Worst p99, ms (goal 40) | 27.7, 25.6, 25.9: met | **61.4, 63.0, 66.6: missed** |
| | p99 of reads, ms | 37.9, 36.4, 35.3 | 32.5, 33.8, 34.3 |
| | Processor time for a transfer, µs | 56, 56, 56 | 55, 55, 58 |
| | Bytes written for a transfer, by replica 0 | 223, 222, 220 | 249, 245, 235 |
| | Cores taken by the host | 0.0, 0.0, 0.0 | 0.0, 0.0, 0.2 |
| `bulk` | Million transfers a second | 1.37, 1.11, 1.03 | 1.05, 1.23, 0.96 |
| | p50, ms | 81, 78, 87 | 87, 93, 98 |
| | Worst p99, ms | 389, 442, 418 | 582, 442, 680 |
| | Longest pause, ms | 79, 94, 98 | 117, 114, 375 |
| | Cores taken by the host | 0.1, 0.0, 0.2 | 0.0, 0.4, 0.1 |

- **Across three sites a payment takes nearly three times as long,** 30 ms more, and the goal that 2245b39e met is missed.
- **At one site it takes about twice as long.** The host took two or three cores from the last two runs of 5e0173bb, so they probably overstate the cost.
  In the first pair, where it took little, p50 rose by 5 ms.
- `bulk`'s rate follows the shared disk, and shows no difference beyond its noise. Its waits are somewhat longer.

The fixes were not timed one by one. [Before A53's](2027-01-02-after-the-second-fixes.md#cost), in another benchmark, `mixed` had a p50 of 29 to 30 ms.
So about 13 ms of the 30 came earlier, probably with [C19](../bugs/C19.md), and about 17 ms probably with A53.
These loads do not measure slow disks ([A170](../bugs/A170.md)) or one bank's best rate between sites ([A171](../bugs/A171.md)).
