# The baseline

`09d6704bf0f216805fe3a59bf48e767270dbee70`, tagged `baseline`, is the first version that does the main job: all of the
contract on six real processes, with every scenario of the outside audit passing. Later versions are measured against it.

Its first figures, one run each, on an otherwise idle 32-core virtual machine (AMD EPYC) with six replicas and the load
together. Every promise held in all three; the scrub at the end was left out.

| Workload | Rate | p50 | Worst ten seconds' p99 | Longest pause | Stored, a transfer |
|---|---|---|---|---|---|
| `peak` | 150,000 held | 24 ms | 63 ms | 27 ms | 211 bytes |
| `failover` | 150,000 held | 18 ms | 573 ms | 199 ms | 142 bytes |
| `bulk` | 1,500,000 | 76 ms | 369 ms | 295 ms | 88 bytes |

The host took 14% of the processors' time during `peak`, which [peak-latency.md](peak-latency.md) shows to matter more
than anything else. [docs/performance.md](results/2027-01-01-one-machine.md) has the baseline and the present version timed alternately.

It is a baseline for speed only. It has the bugs told in [review.md](review.md) and [simulator-bugs.md](simulator-bugs.md),
one of which can lose an acknowledged entry, and it does not share a disk or wire format with later versions.
