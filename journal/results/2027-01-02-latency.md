# Latency and flow control, 2 January 2027

Six replicas and the load shared one quiet 32-core virtual machine (AMD EPYC) and one disk, unless a row says otherwise. Rows marked
† are of 0617046. The others are of e97299e, which restored two constants that had slowed full batches. Each list has all the runs, in order.
The outside audit checked the answers of its workloads, without its scrub except in `rot`, and no guarantee broke. Many loads were shortened, as noted.

## Against the reference server

`peak` † had its 40 million accounts, but 5 s and 25 s of load in place of 20 and 60. The reference server ran for 9 s before each run.

| | mendlog | The reference server | Median ratio | Target | |
|---|---|---|---|---|---|
| p50, ms | 5.0, 6.5, 5.4 | 1.8, 1.8, 2.0 | 2.8 | 1.75 | **Missed** |
| The median second's p99 | 10.1, 26.1, 12.3 | 2.9, 2.9, 3.2 | 3.9 | 2 | **Missed** |
| The worst ten seconds' p99 | 13.6, 35.3, 14.9 | 2.9, 2.9, 3.7 | 4.7 | 2, or 10 ms | **Missed** |
| Processor for a transfer, µs | 73, 73, 76 | 24, 24, 24 | 3.1 | 2.5 | **Missed** |
| `sites` (14 s): p50 | 17.9, 16.4, 16.0 | 13.1, 13.1, 12.9 | 1.26 | 1.15 | **Missed** |

The second run of `peak` had a pause of 128 ms. [The journal](../where-a-payment-waits.md) has the profile. In turn with 685332b, for 9 s with
a million accounts †, p50 was 4.8, 4.9, 5.2 ms against 5.0, 4.8, 5.1, and a transfer took 70 µs in all three against 74, 73, 73. The median second's
p99 was 9.6, 13.2, 11.8 against 11.7, 10.5, 10.2. So processor time fell by 4%, and the wait did not change.

## Faults and costs

| | Target | Measured | |
|---|---|---|---|
| `failover`: longest pause | 100 ms | 93, 77, **334** | Met at the median. The third is unexplained |
| `rot` (20 s, with all its damage): worst p99, and without damage | 1.5 times | 10.1, 11.9, 12.4; 10.1, 11.4, 12.5 | Met |
| Ten minutes at 150,000 a second in requests of five, on six machines † | No view change that pauses for 100 ms | No view change; longest pause 23 ms (one run) | Met |
| Processor with TLS and without, 300 banks, 6 s † | 1.2 times | 1.12, 1.13, 1.14 | Met |
| `bulk` (10 s), million a second | As e84d691: 2.00, 2.13, 2.02 | 1.85, 1.94, 1.89 | **Missed** by 6% |
| Bytes stored for a single transfer at 60,000 a second † | 150 | 145 (one run of 25 s) | Met |

e84d691 ran on another machine of the same kind, in turn with 0617046, which had 1.75, 1.68, 1.75.

## Flow control

| | Target | Measured | |
|---|---|---|---|
| `mixed`: worst p99 | 40 ms | 28, 29, 30 | Met |
| `headroom` | 150 ms | 53, 56, 42 | Met |
| `files` | 150 ms | 63, 42, 58 | Met |
| `outage` (28 s): every second's p99 under 100 ms | From 5 s after the first answer | Within 3 s in all three | Met |
| Twenty fresh draws † | All meet their limits | 19 did | **Missed** |
| 900 followers (8 s): lag at p99; processor; cut-offs | 50 ms; 1.25 times; none | 33, 34, 33; 1.18, 1.20, 1.18; none | Met |
| A flood of 10,000s (6 s): its rate beside a small bank | 70% | 86, 85, 87% | Met |
| The small bank's worst second's p99 rises by | 20 ms | 67, 42, 70 (the median second's: 23, 29, 27) | **Missed** |
| Payments' worst p99 beside 3,000 statements a second (14 s) | At most doubles | 14.1, 13.3, 14.0, against 10.1, 11.4, 12.5 | Met. The statements' own wait was not recorded |
| Twice the best rate, in batches (5 s) | Keeps 90% | 100, 108% (two runs) | Met |
| Six 4-core machines in three sites †: `mixed`, the median second's p99 | 1.5 times 22, 21, 22 ms | 35, 35, 37: 1.6 to 1.7 times | **Missed** |
| The same at twice the peak (14 s) | Served | Served, with a worst p99 of 59, 137, 43 ms | Met |

- Draw 314303328 fell behind by 14 s, at 211,000 a second in unary calls on three connections. Its last phase alone then passed on 0617046, and fell
  behind on 685332b with no replica thread above 55%. The cause is not known.
- On six machines, four of the six runs were stopped during the audit's closing checks, so their answers are unchecked.
- In the simulator, 195 of 200 runs met their requirements, against 188 before, so `make flow-control` still fails. Three floods missed the limit on
  the small bank's p99 by 1%, and two overloads missed theirs by 7% and 14%.
- The attacks and the memory limits in [sizing](../../docs/performance.md#sizing) were not measured again after the [allocator changed](../allocator.md).

## Later runs

The rows above were measured before receipts and several fixes. These are of 7dc0136 or later, on the same kind of machine.

- **Draws.** Of 22 fresh draws, 20 met their limits. The first two, 732548512 and 954083960, ran while the machine was also compiling, and **missed** with a worst p99 of 279 and 2,687 ms.
  Run again on the quiet machine, they had 22 and 23 ms. In the other twenty, which were run once each, the p99 of the whole run was 13 to 101 ms.
- **The audit's eleven scenarios** passed at 7dc0136 and at c27f948. So did `faults`, `payments` and `mixed` with an archive and `--keep 0s`, where `mixed` had a p99 of 33 ms.
- **`headroom`** at c27f948 had a worst p99 of **266**, 41 and 42 ms. The miss came from one pause of 105 ms, which is unexplained; its other seconds had a p99 of 28 to 49 ms at the full rate.
  [Three more runs](2027-01-02-old-and-new.md), on a busy host, had 145, **324** and 102 ms.
- **900 followers** now have a lag of 38 to 39 ms at p99, and cost 1.20, 1.24 and 1.23 times the processor time. [Before that change](../feeds.md#how-often-followers-are-woken) they cost 1.22 to 1.44 times.
- **A flood of 10,000s** kept 79% of its rate, and the small bank's worst second's p99 rose by 48 ms, so that target is still **missed**. A second run, beside six compilers, had 85% and 175 ms.
- **`make flow-control`** passed all its 200 runs shortly before receipts were added.
