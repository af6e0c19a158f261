# The baseline, bd276b04 and fb932584

**`target` carried its rate in all three runs, and met its p99 only in the one with a quiet host. `mixed` and `peak` miss their goals, and `bulk` is slower than the baseline's.** No run reported a broken promise.

A 32-core virtual machine (AMD EPYC) with one disk ran nothing else, but its host did. The builds were `cargo build --release`, without debug information, and took turns.
Each run had a new ledger and a fresh seed, and every answer was checked. The baseline is 09d6704b.

```sh
audit --bin BINARY --skip scrub load WORKLOAD.json    # with --floor for fb932584's mixed and peak
testing/scale/apply.py batches --seconds 6
```

`target` and `target-failover` were unchanged. **The others were shortened:** `mixed` and `peak` to 3 s at 60,000 a second and 12 s at 150,000, and `bulk` to 12 s.
Each cell lists its runs in order. The rate is that of the last phase, times are in ms, and *taken* is the cores that the host admitted to taking.

| Load | Code | Thousands a second | p50 | Typical p99 | Worst p99 | Longest pause | Processor µs a transfer | Most MiB | Taken |
|---|---|---|---|---|---|---|---|--:|---|
| `target` | bd276b04 | 750, 953, 869 | 178, 143, 160 | 9,508, 754, 4,588 | 14,418, 2,654, 9,044 | 90, 71, 88 | 20.0, 16.2, 17.3 | 1,857 | 0.7, 0.0, 0.9 |
| | fb932584 | 993, 999, 990 | 82, 68, 143 | 114, 88, 182 | **139,** 99, **352** | 43, 40, 38 | 19.2, 18.4, 17.7 | 1,977 | 1.3, 0.2, 5.0 |
| `target-failover` | fb932584 | 601, 598 | 71, 67 | 109, 106 | 422, 479 | 130, 194 | 29.6, 29.6 | 1,848 | 0.5, 0.1 |
| `peak` | Baseline | 150, 150, 150 | 7.2, 12.5, 7.7 | 20, 25, 21 | 27, 43, 29 | 12, 10, 9 | 121, 117, 122 | 3,434 | 0.0, 1.7, 0.1 |
| | bd276b04 | 150, 150, 150 | 10.1, 11.3, 9.9 | 16, 18, 16 | 17, 20, 17 | 10, 10, 11 | 81, 83, 79 | 3,589 | 0.0, 0.4, 0.0 |
| | fb932584 | 150, 150, 150 | 12.8, 11.3, 11.4 | 30, 18, 19 | **133, 21, 20** | 238, 11, 9 | 92, 93, 93 | 3,721 | 0.2, 0.4, 0.4 |
| | The reference server, the better of each pair | | 1.8, 1.8, 1.9 | 2.9, 2.9, 3.0 | 3.1, 3.0, 3.1 | | | | |
| `mixed` | Baseline | 151, 151, 146 | 32, 32, 54 | 59, 52, 168 | 131, 164, 582 | 14, 26, 16 | 73, 73, 70 | 353 | 0.0, 0.0, 1.9 |
| | bd276b04 | 148, 148, 150 | 45, 46, 47 | 59, 59, 63 | 61, 61, 64 | 34, 30, 30 | 56, 56, 56 | 404 | 0.0, 0.0, 0.0 |
| | fb932584 | 151, 150, 149 | 31, 33, 32 | 50, 51, 50 | **50, 53, 52** | 20, 22, 23 | 70, 71, 72 | 539 | 0.0, 0.1, 0.1 |
| | The reference server, the better of each pair | | 12.8, 12.9, 12.9 | 20, 21, 20 | 25, 22, 22 | | | | |
| `bulk` | Baseline | 1,705, 2,075, 1,903 | 72, 57, 63 | 99, 101, 116 | 174, 193, 162 | 108, 103, 117 | 9.1, 8.2, 8.9 | 697 | 1.8, 0.0, 0.1 |
| | bd276b04 | 1,579, 1,525, 1,517 | 77, 80, 82 | 133, 123, 123 | 145, 143, 135 | 41, 49, 41 | 12.0, 12.1, 12.8 | 559 | 0.0, 0.1, 0.1 |
| | fb932584 | 1,735, 1,714, 1,798 | 69, 70, 68 | 119, 112, 115 | 148, 158, 137 | 38, 45, 53 | 11.8, 11.8, 12.4 | 876 | 0.1, 0.1, 0.1 |

`peak`, the second `target-failover`, and the third pairs of `bulk` and of full batches ran on a second such machine. The baseline was not run on `target`, for lack of time.
bd276b04's first `target` reached its time limit of 125 s after the log had been replayed, so its last checks may have been cut short.

Full batches on one replica with TLS ran at 4.68, 4.51 and 4.73 million a second, against bd276b04's 2.03, 2.03 and 2.05. That is **2.3 times, against a goal of 2.5.**

Posts with 20 million holds open ran at 2.09 million a second, in one run. `benchmarks/overload.py twice` kept **68%** of 1.86 million a second, and `twice-afresh` **88%,** in one run each, against a goal of 90%.
The first may have met [the disk's slower speed](../bulk-rate.md#the-disk-has-two-speeds), which was not checked.

**`peak` is no better than on bd276b04, and takes 15% more processor time.** Where the host took the same from both, their waits were the same. The pause of 238 ms in its first run was not traced.

In the passing `target`, the seconds at the peak had a p99 of 65 to 108 ms. [Runs with half that peak](../the-slowest-hundredth.md#the-second-sitting), on an earlier commit and another host, had a p50 about 5 ms lower. The cause was not found.
Nor was that of `mixed` taking 27% more processor time than on bd276b04.
