# The cost of the fixes: b6526551 against 804a1340

Below, *the start* is b6526551, and *the candidate* is 804a1340. Later fixes were not timed.

- **No promise broke in any of the 24 runs, and every run missed its workload's p99 goal** (exit 3), on both commits. The goals are 10 ms (`peak`), 40 ms (`mixed`) and 100 ms (`target`), over the worst 10 s.
- **No cost shows in rate or processor time.** The candidate's medians are inside the start's ranges, and its median processor time is within 1% on each load.
- **Tail latency may be a little worse.** On `mixed`, the median worst p99 is 53 ms against 50, and the longest pause 27 ms against 22. Both are above the start's range, and all three of the candidate's pauses are longer than any of the start's.
  On `peak`, the one pair with a quiet host had a worst p99 of 44 ms against 16, and a typical one of 20 against 15. The medians there are inside the start's wide range. Three runs do not settle either.
- **`target` fell seconds behind in 4 of 6 runs on each commit** (worst p99 5.1 to 8.9 s for the start, 2.3 to 10.1 s for the candidate). The start missed the least rate, 840,000, four times and the candidate three. The cause was not traced.
  It also happened with a quiet host (start 2.2: 0.03 cores taken), so stolen processor time alone does not explain it. The disk was not measured. [An earlier comparison](2027-01-08-final-comparison.md) had 99 to 352 ms for fb932584, on another machine.

## Method

Each of two sets had a fresh virtual machine that ran nothing else: 32 cores (AMD EPYC), 128 GiB (125 by `free`), data on ext4. The host had other tenants.
The commits took turns, start first, three times each, with no warm-up. Each run had a new ledger and a fresh seed, with Zipf traffic, and the audit checked every answer. Nothing was tuned, and no run is left out.

- Set 1 ran `peak`, `mixed` and `target` in each turn. **`peak` and `mixed` were shortened** to 3 s at 60,000 a second and 12 s at 150,000. `target` was unchanged.
- Set 2 ran `target` alone. It was **added after seeing set 1**, where the host took 3.1 to 4.2 cores from the candidate's `target` runs and 0.5 to 1.8 from the start's. Set 1 alone favours the start (median worst p99 186 against 4,325 ms), and set 2 alone the candidate (7,930 against 2,327).

Scrub was skipped. *durable, ordered, once, convergent, rules* and *answered* held in every run. *wary* held in every `target` run and was not exercised by the others. *verified* was never exercised.

```sh
audit --bin BINARY --skip scrub load WORKLOAD.json
```

Times are in ms and rates in transfers a second. *Typical p99* is the median second's, and *worst p99* the worst 10 s. *µs* is the cluster's processor time, *most MiB* the largest replica's peak RSS,
*stored* and *written* are replica 0's bytes for each transfer, and *taken* is the cores that the host admitted to taking. The logs were not kept.

## Medians (and ranges)

| Load | Code | Runs | Last phase, thousands/s | p50 | Typical p99 | Worst p99 | Longest pause | µs a transfer | Most MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| peak | b6526551 | 3 | 150 (150 to 150) | 11.4 (9.2 to 17.7) | 23.0 (15.2 to 29.9) | 38 (16 to 50) | 30 (12 to 62) | 88.0 (86.6 to 88.4) | 3,689 (3,684 to 3,694) |
| peak | 804a1340 | 3 | 150 (150 to 150) | 11.0 (10.0 to 25.9) | 19.7 (18.2 to 41.5) | 44 (20 to 51) | 15 (12 to 33) | 87.7 (83.0 to 91.8) | 3,708 (3,701 to 3,709) |
| mixed | b6526551 | 3 | 149 (148 to 151) | 31.2 (31.0 to 32.0) | 47.1 (46.6 to 48.1) | 50 (48 to 51) | 22 (21 to 23) | 72.7 (70.9 to 72.8) | 529 (528 to 529) |
| mixed | 804a1340 | 3 | 150 (149 to 151) | 32.3 (31.2 to 32.5) | 47.6 (46.6 to 47.6) | 53 (49 to 57) | 27 (25 to 31) | 72.6 (72.4 to 73.2) | 529 (526 to 539) |
| target | b6526551 | 6 | 906 (845 to 1,002) | 78.8 (69.6 to 106.5) | 96.3 (80.9 to 174.1) | 6,521 (103 to 8,913) | 105 (31 to 152) | 18.4 (17.9 to 19.7) | 2,135 (1,809 to 2,247) |
| target | 804a1340 | 6 | 956 (824 to 995) | 88.6 (68.6 to 133.1) | 102.4 (87.0 to 157.7) | 3,326 (365 to 10,093) | 120 (50 to 159) | 18.4 (18.0 to 19.7) | 2,065 (1,898 to 2,285) |

## Every run

| Load | Set.pair | Code | Seed | Rate | Last phase | p50 | p99 | Typical p99 | Worst p99 | Longest pause | Read p99 | Generator late p99 | µs a transfer | Most MiB | Stored B | Written B | Resent | Exhausted/Unavailable | Taken | Taken in worst 10 s | Missed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| peak | 1.1 | b6526551 | 395244362 | 131771 | 149743 | 11.39 | 39.42 | 23.04 | 50.18 | 62.29 | 24.83 | 2.24 | 88.37 | 3689 | 122 | 278 | 0 | 0/0 | 0.93 | 0.53 | p99 |
| peak | 1.1 | 804a1340 | 113889812 | 131781 | 149769 | 25.86 | 48.64 | 41.47 | 51.2 | 14.86 | 25.09 | 4.42 | 83.01 | 3708 | 121 | 241 | 0 | 0/0 | 6.57 | 7.70 | p99 |
| peak | 1.2 | b6526551 | 380630647 | 131776 | 149754 | 17.66 | 35.84 | 29.95 | 38.4 | 30.05 | 19.2 | 3.07 | 86.58 | 3684 | 121 | 259 | 0 | 0/0 | 3.70 | 3.12 | p99 |
| peak | 1.2 | 804a1340 | 507159783 | 132066 | 150143 | 11.01 | 19.45 | 18.18 | 19.97 | 11.52 | 12.54 | 1.89 | 91.85 | 3709 | 122 | 282 | 0 | 0/0 | 0.80 | 0.97 | p99 |
| peak | 1.3 | b6526551 | 357594828 | 132011 | 150014 | 9.22 | 15.74 | 15.23 | 16 | 12.04 | 11.52 | 2.53 | 87.95 | 3694 | 123 | 297 | 0 | 0/0 | 0.02 | 0.03 | p99 |
| peak | 1.3 | 804a1340 | 354669115 | 131906 | 149914 | 9.98 | 39.42 | 19.71 | 44.03 | 33.26 | 14.98 | 2.56 | 87.71 | 3701 | 122 | 286 | 0 | 0/0 | 0.04 | 0.04 | p99 |
| mixed | 1.1 | b6526551 | 250100158 | 130734 | 148432 | 30.98 | 49.15 | 47.1 | 50.69 | 22.57 | 26.37 | 3.39 | 72.66 | 528 | 107 | 280 | 0 | 0/0 | 0.04 | 0.04 | p99 |
| mixed | 1.1 | 804a1340 | 240871623 | 132126 | 149909 | 32.51 | 47.62 | 46.59 | 48.64 | 24.96 | 24.32 | 2.91 | 72.56 | 529 | 106 | 261 | 0 | 0/0 | 0.55 | 0.57 | p99 |
| mixed | 1.2 | b6526551 | 276134109 | 131547 | 149268 | 32 | 49.15 | 48.13 | 50.18 | 21.32 | 24.83 | 2.69 | 72.8 | 529 | 106 | 268 | 0 | 0/0 | 0.11 | 0.13 | p99 |
| mixed | 1.2 | 804a1340 | 593666328 | 132763 | 150846 | 32.26 | 53.25 | 47.62 | 56.83 | 30.97 | 28.93 | 3.33 | 73.19 | 539 | 106 | 266 | 0 | 0/0 | 0.18 | 0.11 | p99 |
| mixed | 1.3 | b6526551 | 851502706 | 132599 | 151117 | 31.23 | 47.62 | 46.59 | 48.13 | 21.89 | 25.34 | 3.04 | 70.87 | 529 | 106 | 274 | 0 | 0/0 | 0.04 | 0.05 | p99 |
| mixed | 1.3 | 804a1340 | 533423145 | 131187 | 149138 | 31.23 | 51.71 | 47.62 | 53.25 | 26.93 | 26.11 | 3.3 | 72.36 | 526 | 107 | 277 | 0 | 0/0 | 0.11 | 0.16 | p99 |
| target | 1.1 | b6526551 | 186706540 | 758823 | 865799 | 88.06 | 7929.86 | 102.4 | 8126.46 | 112.7 | 86.02 | 3.74 | 18.37 | 2174 | 118 | 144 | 23015 | 9/388 | 0.52 | 1.16 | p99, rate |
| target | 1.1 | 804a1340 | 551449486 | 855061 | 981079 | 100.35 | 557.05 | 128 | 671.74 | 70.71 | 100.35 | 21.25 | 18.2 | 1898 | 114 | 143 | 50 | 0/373 | 3.07 | 4.36 | p99 |
| target | 1.2 | b6526551 | 703526802 | 867736 | 998427 | 81.92 | 149.5 | 109.57 | 186.37 | 42.86 | 75.78 | 6.72 | 18.17 | 1824 | 115 | 150 | 40 | 0/393 | 1.84 | 2.95 | p99 |
| target | 1.2 | 804a1340 | 711821847 | 820540 | 941095 | 133.12 | 4325.38 | 157.7 | 4325.38 | 134.58 | 438.27 | 130.05 | 18.07 | 2285 | 121 | 138 | 34734 | 33/373 | 4.15 | 4.63 | p99, rate |
| target | 1.3 | b6526551 | 386890555 | 871511 | 1002369 | 69.63 | 98.3 | 90.11 | 103.42 | 31.22 | 49.66 | 3.36 | 18.34 | 1809 | 115 | 153 | 39 | 0/388 | 0.55 | 0.93 | p99 |
| target | 1.3 | 804a1340 | 543062769 | 798662 | 914280 | 78.85 | 5111.81 | 96.26 | 5111.81 | 108.81 | 950.27 | 174.08 | 18.68 | 2235 | 114 | 144 | 12074 | 5/390 | 3.94 | 7.25 | p99, rate |
| target | 2.1 | b6526551 | 540218267 | 740266 | 845242 | 106.5 | 7864.32 | 174.08 | 7929.86 | 152.44 | 135.17 | 33.28 | 19.73 | 2247 | 114 | 141 | 22040 | 29/354 | 1.46 | 1.05 | p99, rate |
| target | 2.1 | 804a1340 | 368016094 | 865821 | 994841 | 69.63 | 270.33 | 92.16 | 364.54 | 49.67 | 78.85 | 5.82 | 18.03 | 1973 | 112 | 149 | 37 | 0/356 | 1.01 | 0.02 | p99 |
| target | 2.2 | b6526551 | 312992876 | 824401 | 945255 | 72.7 | 4980.73 | 80.9 | 5111.81 | 118.2 | 145.41 | 49.66 | 17.88 | 2151 | 118 | 150 | 12325 | 4/380 | 0.03 | 0.03 | p99, rate |
| target | 2.2 | 804a1340 | 915956927 | 845056 | 970868 | 68.61 | 2228.22 | 87.04 | 2326.53 | 131.41 | 77.82 | 4.35 | 19.22 | 1911 | 114 | 152 | 3933 | 1/376 | 0.26 | 0.19 | p99 |
| target | 2.3 | b6526551 | 478680087 | 741518 | 845897 | 75.78 | 8781.82 | 86.02 | 8912.9 | 97.63 | 93.18 | 3.55 | 18.75 | 2119 | 118 | 143 | 30012 | 15/361 | 0.24 | 0.23 | p99, rate |
| target | 2.3 | 804a1340 | 299387619 | 723903 | 823949 | 98.3 | 10092.54 | 108.54 | 10092.54 | 158.64 | 111.62 | 6.85 | 19.74 | 2157 | 116 | 140 | 44693 | 19/385 | 0.85 | 1.57 | p99, rate |

## Set 2: each second's p99, over the 24 s of load

```
2.1 start      83 70 84 90 279 254 118 86 80 83 99 174 184 123 104 118 336 7895 7995 7784 7209 6530 6002 5234
2.1 candidate  109 93 68 68 126 112 121 156 133 84 72 80 74 90 92 91 89 111 76 77 79 154 446 260
2.2 start      78 57 61 58 71 71 73 77 74 72 79 75 81 170 295 1049 5207 5097 4635 4129 3670 3042 2458 1688
2.2 candidate  70 72 67 64 94 87 109 83 79 87 70 76 74 95 91 89 87 117 103 81 123 170 2425 2392
2.3 start      66 55 66 67 75 89 77 83 79 84 82 84 78 86 238 606 4784 8258 8782 9005 8782 8436 8061 7707
2.3 candidate  65 100 69 63 79 73 75 89 77 95 74 82 109 184 147 5439 8241 8573 9903 10152 10198 9830 9699 9515
```

The jump to seconds comes at second 15 to 22, on both commits, and lasts until the load ends.
