# After the speed work

bd276b04 (level 3) against 00735ea7 (level 4). **`target` is missed in every run, and so are the latency goals of `peak` and `mixed`.**
The host took 1 to 9 of the 32 cores from all but one of 00735ea7's loads, and 0.35 from bd276b04's. **So these runs show neither a gain nor a loss.**

## Method

One 32-core virtual machine (AMD EPYC) with one disk ran nothing else. Each commit was built with `cargo build --release --locked`. Each load had a new cluster and a fresh seed, with no warm-up.
`target` was unchanged. The others were **shortened:**

```sh
jq '.accounts = 1000000
    | if (.phases | length) == 2 then .phases[0].seconds = 2 | .phases[1].seconds = 10
      else .phases[0].seconds = 12 end' "$AUDIT/workloads/$w.json" > w.json
timeout 140 audit --bin target/release/mendlog --skip scrub --json o.json load w.json
```

There were ten minutes for all the runs. So bd276b04 ran only `target`, once, and first. Then 00735ea7 had three rounds of `target`, `mixed`, `peak` and `bulk`.
The first round had no time for `bulk`, and **none had time for `target-failover`.**

## Every run

Every answer was checked, and Scrub was skipped. **All 12 loads held durable, ordered, once, convergent, rules and answered,** and `target` held wary too. Exit code 3 means a missed goal.
The rate is the last phase's. Times are in ms, over all phases. Processor time is for one transfer, on all replicas together. Lateness is the generator's own, at p99.

| Load | Run | Rate | p50 | Typical p99 | Worst p99 | Longest pause | Reads' p99 | Processor, µs | Most MiB | Resent | Lateness | Cores taken | Exit |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `target` | bd276b04 | 905,388 | 143 | 1,540 | 6,423 | 204 | 154 | 16.9 | 1,693 | 9,475 | 2.6 | 0.35 | 3 |
| `target` | 1 | 793,269 | 209 | 5,833 | 10,879 | 85 | 127 | 18.8 | 2,354 | 37,717 | 149.5 | 6.12 | 3 |
| | 2 | 944,473 | 71.7 | 103 | 3,736 | 131 | 95.2 | 17.6 | 2,079 | 4,089 | 25.3 | 2.42 | 3 |
| | 3 | 995,951 | 137 | 471 | 2,261 | 45 | 99.3 | 16.9 | 2,067 | 4,514 | 30.2 | 3.72 | 3 |
| `mixed` | 1 | 150,933 | 43.0 | 59.9 | 74.8 | 22 | 32.3 | 59.4 | 606 | 0 | 4.4 | 3.77 | 3 |
| | 2 | 149,363 | 34.8 | 51.2 | 55.8 | 25 | 25.9 | 61.9 | 603 | 0 | 3.3 | 1.13 | 3 |
| | 3 | 152,191 | 68.6 | 115 | 154 | 72 | 64.0 | 54.7 | 615 | 0 | 37.4 | 9.08 | 3 |
| `peak` | 1 | 149,353 | 31.7 | 66.6 | 116 | 21 | 56.3 | 77.5 | 524 | 0 | 12.5 | 5.37 | 3 |
| | 2 | 150,038 | 9.7 | 16.6 | 18.7 | 12 | 11.3 | 82.2 | 471 | 0 | 2.5 | 0.06 | 3 |
| | 3 | 149,598 | 44.0 | 88.1 | 131 | 28 | 59.9 | 74.7 | 542 | 0 | 11.5 | 8.66 | 3 |
| `bulk` | 2 | 1,296,667 | 89.1 | 178 | 221 | 75 | | 12.6 | 834 | 0 | 9.5 | 3.06 | 0 |
| | 3 | 1,622,667 | 68.6 | 192 | 223 | 49 | | 11.6 | 855 | 0 | 9.1 | 1.15 | 0 |

- `target` also demands 840,000 a second over all phases. bd276b04 had 790,688, and 00735ea7 had 696,208, 823,892 and 868,094.
- `target` is far worse than [at 9bdf71a7](2027-01-08-target.md), whose worst p99 was 109 to 188 ms. The host is the likely cause, since the generator was late too. **A regression since then is not ruled out:** run the two side by side on a quiet host.
- In `peak` and `mixed`, latency is in the order of the cores taken. The one quiet `peak` matches [bd276b04's earlier runs](2027-01-08-cost-of-level-4.md), and the quietest `mixed` has a p50 about 10 ms shorter than they had.
- A replica takes more memory than 2c15272b did on that page: about 850 MiB against 590 in `bulk`, and 605 against 402 in `mixed`.

## A second try

Three more runs of `target`, on the same product code, gave no figures. Each was cut off by a limit of 90 s, which was too short for the load and its checks.
The host was still busy: it withheld 159 to 288 core-seconds from each.
