# `target`, with the chores paced

**At 2a47d861 `target` carried its rate and missed its p99 in all three runs. It had passed one at 69130657. `target-failover` passed two of three. Full batches are 2.2 times bd276b04, which misses 2.5.**

One 32-core virtual machine (AMD EPYC) with one disk ran nothing else, but its host did. Each run had a new ledger and a fresh seed, and every answer was checked. No promise broke.
The builds had no debug information. *Taken* is the cores that the host admitted to taking, over the run and in its worst ten seconds.

```sh
cargo build --release --bin mendlog
audit --bin target/release/mendlog --skip scrub load WORKLOAD.json
testing/scale/apply.py batches --seconds 6
benchmarks/overload.py twice
```

f7b71302 has [the pacing](../pacing-the-chores.md). 69130657 adds [the window's allowance for lateness](../short-of-cores.md). 2a47d861 adds longer writes. Each also has new features.

## Every run of the unchanged workloads

| Load | Commit | Rate over all phases | p50, ms | Worst p99 | Longest pause | Taken | |
|---|---|--:|--:|--:|--:|---|---|
| `target` | f7b71302 | 494,553 | 1,917 | 23,720 | 434 | 7.2, 6.9 | Missed |
| | | 829,798 | 82 | 2,294 | 606 | 1.4, 0.1 | Missed |
| | | 847,139 | 170 | 4,653 | 63 | 4.3, 6.4 | Missed |
| | 69130657 | 835,156 | 115 | 2,753 | 62 | 1.0, 1.3 | Missed |
| | | 864,262 | 66 | 98 | 40 | 0.1, 0.1 | **Passed** |
| | | 858,278 | 69 | 279 | 49 | 0.1, 0.1 | Missed |
| | 2a47d861 | 866,030 | 75 | 164 | 55 | 0.2, 0.2 | Missed |
| | | 875,365 | 67 | 101 | 36 | 0.1, 0.0 | Missed |
| | | 865,345 | 98 | 211 | 35 | 2.0, 3.2 | Missed |
| `target-failover` | f7b71302 | 527,901 | 101 | 2,163 | 253 | 3.4, 7.2 | Missed |
| | | 539,003 | 80 | 512 | 119 | 2.2, 1.7 | **Passed** |
| | | 537,043 | 63 | 422 | 124 | 0.0, 0.0 | **Passed** |
| | 2a47d861 | 539,770 | 65 | 356 | 130 | 0.2, 0.2 | **Passed** |
| | | 515,511 | 114 | 2,081 | 116 | 5.4, 8.7 | Missed |
| | | 541,987 | 81 | 446 | 131 | 1.3, 0.9 | **Passed** |
| `draw 3901` | 69130657 | 188,637 | 11 | 28 | 35 | 0.1, 0.1 | **Passed** |
| `draw 3902` | 69130657 | 268,625 | 62 | 122 | 28 | 0.9, 1.4 | **Passed** |

The run of 2,294 ms lost no cores in its worst ten seconds. The likely cause is [the disk's slower speed](../bulk-rate.md#the-disk-has-two-speeds), of about 480 MB/s, since four replicas write 590.
Shorter runs with a probe had single appends of 100 to 180 ms. This one was not traced. The run of 279 ms was spoiled by its last second, and its other seconds had a p99 of 77 to 110.

**The short probed runs' 76 ms was not repeated.** Those were timed inside the replicas, had 9 s at the peak, and had none of the new features. Which of these matters is not known.
f5e54979 has had no whole run on a quiet host, so these runs show no gain over it.

## Full batches on one replica

| Millions a second, in turns | First | Second | Third | Ratio of medians |
|---|--:|--:|--:|--:|
| bd276b04 | 1.92 | 1.95 | 1.64 | |
| 69130657 | 4.20 | 4.32 | 2.04 | 2.19 |

The host became busy during the third pair of 69130657.

## Overload and memory

At 69130657 the host was taking twelve cores. Six replicas that were offered twice their best rate of 874,000 a second kept 83% of it, with no view change, and were normal at once afterwards.
`bulk`, cut to 12 s, ran at 765,000 a second in 686 MiB. Neither says much.
