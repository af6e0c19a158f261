# Old and new, 2 January 2027

Pairs of commits, run in turn. In each comparison, six replicas and the load shared one quiet 32-core virtual machine (AMD EPYC) and one disk.
Each list has all the runs, in order. The outside audit checked mendlog's answers, without its scrub, and no guarantee broke.
"Worst p99" is that of the worst ten seconds. Processor time is for one transfer, summed over the six replicas.

## What receipts and the archive cost

c1951b7 is the last release without receipts. 7dc0136 has them, unless `MENDLOG_MAX_LEVEL=1` turns them off. The load was `peak`, shortened to
4 million accounts, 3 s at 60,000 a second and 22 s at 150,000. The order of the archive's three states was rotated from run to run.

| Commit | Receipts | Archive | p50, ms | The median second's p99 | Worst p99 | Processor, µs |
|---|---|---|---|---|---|---|
| c1951b7 | No | None | 7.0, 4.8, 4.8 | 14.0, 10.1, 9.7 | 19.2, 12.7, 12.0 | 69.4, 69.2, 69.6 |
| c1951b7 | No | On | 5.1, 4.7, 4.8 | 10.9, 9.7, 9.6 | 17.2, 10.6, 13.4 | 70.3, 68.2, 68.9 |
| c1951b7 | No | Hung | 4.7, 4.8, 5.0 | 10.4, 10.0, 10.9 | 13.8, 12.0, 12.0 | 69.3, 68.7, 70.3 |
| 7dc0136 | No | None | 4.8, 4.7, 4.7 | 10.4, 9.5, 9.9 | 10.8, 11.0, 10.6 | 69.6, 68.9, 69.4 |
| 7dc0136 | Yes | None | 4.9, 5.1, 4.9 | 10.0, 11.0, 10.1 | 12.8, 12.9, 11.3 | 74.2, 75.1, 73.5 |
| 7dc0136 | Yes | On | 5.0, 4.9, 4.9 | 10.2, 10.6, 10.8 | 21.5, 12.4, 13.1 | 73.7, 74.7, 74.0 |
| 7dc0136 | Yes | Hung | 4.7, 4.9, 4.8 | 9.7, 10.1, 10.1 | 10.8, 12.4, 11.1 | 72.8, 74.4, 73.2 |

| Target | Measured, from medians | |
|---|---|---|
| Receipts add at most 5% to the processor time | 6.9% with no archive, 7.4% with it on, and 5.6% with it hung | **Missed**. The next section has a later figure |
| Receipts add nothing to the wait | Over each commit's nine runs, p50 went from 4.80 to 4.86 ms, and the median second's p99 stayed at 10.1 | Met, within the noise. See below |
| With the archive on, the median second's p99 is within a tenth of that with none | 1.05 times (c1951b7: 0.96) | Met |
| The same with the store hung | 1.00 times (c1951b7: 1.03, but 1.12 in its third run) | Met |
| `peak`'s own limit of 10 ms on the worst p99 | 10.6 to 21.5 ms | **Missed** in all 21 runs |

- Receipts may cost a little of the wait. Against the same binary without them, all three runs had a higher p50, by 0.1 to 0.4 ms, and a higher worst p99, by 0.7 to 2.0 ms.
- With receipts, the load generator's own lateness at p99 was 2.3 to 2.5 ms in every run, against 0.9 to 1.4 without. That lateness counts as waiting. The cause was not looked for.
- In the first run of the first row, the host took 2.9 cores during the worst ten seconds. In the others it took at most 0.8.
- The archive was a directory on the same disk, and got 115 to 117 objects and about 414 MB in each run. Near the end of the load, it was 0.2 to 0.3 s behind.
  The geometry was the standard one, so no epoch ended: these runs do not include sealing an epoch or pruning it.
- The hung store was an S3 endpoint that accepted connections and never answered. It got 30 in each run.
- `mendlog status` was called once during each load. It showed level 2 in the runs with receipts, and level 1 in the others. Nobody asked for a receipt.

## Receipts again, and flow control, at f840c47

f840c47 has the [faster hashing](../receipt-tree.md#cutting-the-processor-time). It ran in turn with c1951b7, on `peak` shortened as above and with no archive.
"Cores taken" are those that the host took during the worst ten seconds. No run was repeated.

| Commit | Receipts | p50, ms | The median second's p99 | Worst p99 | Processor, µs | Cores taken |
|---|---|---|---|---|---|---|
| c1951b7 | No | 9.6, 5.6, 5.3 | 20.5, 12.4, 11.6 | 24.8, 14.7, 16.1 | 69.5, 69.9, 70.9 | 4.4, 1.0, 0.3 |
| f840c47 | Yes | 7.7, 4.9, 4.8 | 16.3, 10.5, 10.6 | 24.6, 12.7, 11.8 | 74.0, 72.2, 72.7 | 4.7, 0.1, 0.0 |

**Receipts add 4.0% to the processor time at the median, which meets the limit of 5%.** The margin is no larger than the noise: the three pairs gave
6.5, 3.3 and 2.5%, so the first, on a busy host, missed it. The two commits also differ in more than receipts. All six runs **missed** `peak`'s limit of 10 ms.

After each of its runs of `peak`, f840c47 ran five more of the audit's workloads, unchanged.

| Workload | Target | Measured | Thousand a second, in the last phase | Cores taken | |
|---|---|---|---|---|---|
| `mixed` | Worst p99 at most 40 ms | 37, 29, 27 | 151, 149, 149 | 1.5, 0.1, 0.0 | Met |
| `headroom` | Worst p99 at most 150 ms | 145, **324**, 102 | 595, 594, 598 | 3.7, 3.8, 3.4 | **Missed** in one run |
| `files` | Worst p99 at most 150 ms | 100, 64, 100 | 568, 617, 597 | 1.4, 0.0, 0.7 | Met |
| `outage` | Every second's p99 under 100 ms, from 5 s after the first answer | Within 3, 2, 3 s | 149, 150, 150 | 0.0, 0.2, 0.0 | Met |
| `failover` | Longest pause at most 100 ms | **102**, 87, 89 | 150, 150, 150 | 5.3, 1.9, 0.2 | **Missed** in one run |

- `headroom` and `files` waited longer than [at e97299e](2027-01-02-latency.md), where their worst p99 was 42 to 63 ms. That commit had no receipts, and did not run
  in this sitting. The host took over three cores in every run of `headroom`. So these runs cannot say whether the code or the host is the cause.
- `headroom` and `files` offer 600,000 a second on average. The sizes are drawn at random, and the number really offered in each run was not recorded.
- In `outage`, the first answer after the restart came in second 17 of every run. The last second with a p99 of 100 ms or more was 19, 18 and 19.
- In `failover`, the slowest request took 233, 254 and 228 ms, and the worst p99 was 74, 51 and 42 ms.

## e84d691 against b8c5186

The audit's workloads were unchanged, and b8c5186 had receipts on. Neither had an archive. In the runs marked †, the host was busy:
it took up to 8.7 cores during the worst ten seconds, against at most 0.4 in the others. They were not repeated.

| Workload | | e84d691 | b8c5186 | Median ratio | The reference server |
|---|---|---|---|---|---|
| `peak` | Thousand a second, in the last phase | 150, 150, 150† | 150, 150†, 150 | 1.00 | 150, 150, 150 |
| | p50, ms | 4.5, 4.5, 11.0† | 5.4, 9.7†, 5.7 | 1.27 | 1.9, 2.1, 2.1 |
| | The median second's p99 | 9.1, 9.2, 23.0† | 12.5, 16.6†, 12.2 | 1.36 | 3.2, 3.5, 3.4 |
| | Worst p99 | 69, 17, 37† | 49, 68†, 15 | 1.31 | 3.2, 5.0, 3.5 |
| | Processor, µs | 89, 88, 94† | 83, 88†, 86 | 0.96 | 25, 25, 25 |
| `mixed` | Thousand a second, in the last phase | 148, 150, 150† | 150, 152†, 150 | 1.00 | 153, 149†, 150 |
| | p50, ms | 28, 30, 38† | 16, 27†, 17 | 0.59 | 13, 15†, 14 |
| | The median second's p99 | 52, 54, 75† | 25, 45†, 26 | 0.48 | 21, 25†, 26 |
| | Worst p99 | 59, 81, 111† | 26, 78†, 29 | 0.36 | 22, 27†, 27 |
| | Processor, µs | 53, 52, 58† | 57, 59†, 58 | 1.10 | 16, 17†, 17 |
| `bulk` | Million a second | 1.60, 1.07, 1.55 | 1.17, 1.02†, 1.47 | 0.76 | |
| | p50, ms | 73, 90, 72 | 81, 120†, 80 | 1.11 | |
| | The median second's p99 | 107, 270, 113 | 226, 166†, 121 | 1.47 | |
| | Worst p99 | 381, 414, 336 | 406, 246†, 524 | 1.06 | |
| | Processor, µs | 11.0, 10.6, 10.1 | 13.3, 16.2†, 13.5 | 1.27 | |

- **`mixed` waits about half as long,** for 10% more processor time. b8c5186 met its limit of 40 ms in two runs, and **missed** it in the one on a busy host. e84d691 missed it in all three.
- **`peak` waits longer:** on a quiet host, about 1 ms more at p50, and 3 ms more at the median second's p99. Both commits **missed** its limit of 10 ms in every run.
  The first run of each had a pause, of 95 and 99 ms, that is unexplained. The generator's lateness at p99 rose from about 1.5 to 2.5 ms, as it did with receipts above.
- **`bulk` takes 27% more processor time, and is slower.** Its rate varies too much to say by how much: the medians differ by 24%, and the best runs by 8%.
- The reference server ran unchecked, for 2 s and then 10 s with a million accounts: on `peak` after each round of e84d691, and on `mixed` after each round of b8c5186.
  On `peak`, b8c5186 had 2.7 times its p50, 3.7 times its median second's p99 and 3.4 times its processor time, so [those targets](2027-01-02-latency.md) are still **missed**.

## An earlier comparison: e84d691 against 3ee9145

The same workloads, three times each, in a separate sitting. These figures were copied from notes made then, and are all that was kept.

| Workload | | e84d691 | 3ee9145 |
|---|---|---|---|
| `peak` | p50, ms | 6.5, 4.5, 4.8 | 8.5, 5.4, 5.6 |
| | The median second's p99 | 14.1, 10.6, 10.9 | 20.2, 11.9, 12.5 |
| | Worst p99 | 426, 83, 17 | 49, 19, 24 |
| | Processor, µs | 92, 87, 92 | 85, 86, 86 |
| `mixed` | p50, ms | 31, 30, 28 | 16, 17, 16 |
| | Worst p99 | 74, 87, 85 | 26, 35, 27 |
| `bulk` | Million a second | 1.57, 1.10, 1.59 | 1.39, 1.06, 1.53 |
| | Processor, µs | 9.9, 9.8, 10.6 | 13.1, 12.7, 13.5 |

On `peak`, the reference server had a p50 of 1.9 ms and a p99 of 2.9 ms, and took 25 µs.
