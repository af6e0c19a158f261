# What level 4 costs

bd276b04 (level 3) against 2c15272b (level 4). **The rates are the same. At one site the p50 is about 5% longer, and a transfer takes about 4% more processor time,**
though a busier host may explain part of that. Across three sites the fixes show no clear cost. Both commits miss the latency goals of `peak` and `mixed`.

## Method

The commits ran alternately, the old one first, three times each with no warm-up, on an otherwise idle 32-core virtual machine (AMD EPYC).
Each was built with `cargo build --release --locked`. A run is the audit's `peak`, `mixed` and `bulk`, each on a new cluster of six replicas with a fresh seed.
A new cluster starts at its build's newest level.

The loads were **shortened** to a million accounts and 15 s, and otherwise unchanged. `peak` and `mixed` offer 60,000 transfers a second for 3 s, and then 150,000 for 12 s.
`bulk` is a closed loop. With the audit's source in `$AUDIT`:

```sh
go build -C "$AUDIT" -o "$PWD/audit-bin" .
for w in peak mixed bulk; do
  jq '.accounts = 1000000
      | if (.phases | length) == 2 then .phases[0].seconds = 3 | .phases[1].seconds = 12
        else .phases[0].seconds = 15 end' "$AUDIT/workloads/$w.json" > $w.json
  ./audit-bin --bin target/release/mendlog --json $w.out load $w.json
done
```

## Every run

Every answer was checked. **All 18 loads held durable, ordered, once, convergent, rules and answered.** There were no faults, and no request was sent again for lack of an answer.
Runs are in order. The last column compares the medians, and says whether the new median is beyond the old commit's range. The worst p99 is that of the worst ten seconds.

| Load | Figure | bd276b04 | 2c15272b | Median |
|---|---|---|---|---|
| `peak` | Thousand transfers a second, of 150 offered | 149.9, 149.9, 149.9 | 149.8, 149.9, 150.1 | Both keep up |
| | p50, ms | 9.86, 9.73, 9.73 | 10.11, 10.24, 10.75 | **+5%, beyond** |
| | p99 in a typical second, ms | 15.6, 15.4, 15.1 | 16.0, 17.2, 16.9 | **+10%, beyond** |
| | Worst p99, ms (goal 10) | 17.2, 17.2, 16.9: missed | 17.2, 17.4, 18.4: missed | +2%, just beyond |
| | p99 of reads, ms | 10.8, 10.8, 10.5 | 10.8, 11.0, 11.5 | +2%, just beyond |
| | Longest pause, ms | 13, 15, 9 | 11, 11, 11 | Within |
| | Processor time for a transfer, µs | 77.6, 78.0, 77.7 | 80.1, 81.1, 82.4 | **+4%, beyond** |
| | Of that, in user mode | 46.3, 46.5, 45.9 | 48.1, 49.2, 50.5 | **+6%, beyond** |
| | Most memory in a replica, MiB | 370, 376, 378 | 379, 370, 381 | +1%, just beyond |
| | Cores taken by the host | 0.02, 0.06, 0.04 | 0.10, 0.14, 0.24 | **Beyond** |
| `mixed`, three sites 10 ms apart | Thousand transfers a second, of 150 offered | 150.7, 149.0, 150.1 | 149.2, 149.4, 149.0 | Both keep up |
| | p50, ms | 46.1, 44.5, 45.6 | 45.6, 45.1, 45.6 | Within |
| | p99 in a typical second, ms | 61.4, 57.3, 59.4 | 59.9, 59.4, 59.4 | Within |
| | Worst p99, ms (goal 40) | 61.4, 59.4, 60.9: missed | 60.9, 60.4, 60.4: missed | Within |
| | p99 of reads, ms | 33.3, 31.7, 32.8 | 32.8, 32.8, 32.5 | Within |
| | Longest pause, ms | 29, 29, 28 | 31, 29, 40 | +2 ms, just beyond |
| | Processor time for a transfer, µs | 56.1, 56.1, 56.7 | 57.6, 55.2, 57.3 | +2%, just beyond |
| | Most memory in a replica, MiB | 407, 402, 400 | 402, 408, 402 | Within |
| | Cores taken by the host | 0.01, 0.01, 0.01 | 0.01, 0.01, 0.01 | Within |
| `bulk` | Million transfers a second | 1.49, 1.51, 1.45 | 1.53, 1.51, 1.41 | Within |
| | p50, ms | 76.8, 75.8, 77.8 | 80.9, 80.9, 86.0 | **+5%, beyond** |
| | p99 in a typical second, ms | 121, 129, 133 | 123, 128, 130 | Within |
| | Worst p99, ms | 406, 344, 381 | 139, 170, 182 | **−55%, beyond** |
| | Longest pause, ms | 69, 95, 98 | 40, 95, 71 | Within |
| | Processor time for a transfer, µs | 12.7, 12.3, 12.2 | 12.8, 12.5, 13.1 | +4%, just beyond |
| | Most memory in a replica, MiB | 560, 562, 552 | 600, 583, 590 | **+5%, beyond** |
| | Cores taken by the host | 0.02, 0.01, 0.01 | 0.09, 0.02, 0.10 | Beyond |

Bold marks the figures whose two ranges do not meet.

## Causes

Nothing was profiled, and the fixes were not timed one by one, so **every cause here is a guess.**

- **The host took more from every new run of `peak` than from any old one.** Sorted by what it took, the six runs are also sorted by processor time.
  So these runs cannot separate the code's cost from the host's. In `mixed`, where the host took the same from both, the p50 and p99 are the same.
- If `peak`'s extra 3.4 µs is the code's, the likely cause is work for each request or each poll. Most of it is in user mode, and `bulk` adds only 0.5 µs.
  The diff adds `update_permits` to the replica's poll, credentials and a check of the [denials](../denials.md) to each call, and a look-up in a `BTreeMap` (`IdUse::add`) to each applied request.
- `bulk`'s extra time and 30 MiB may come from [undated IDs](../undated-ids.md). These loads use random IDs. Each is now classified twice, in `check_is_new` and `note_ids`, and then marked as kept (`OpenSegment::keep`).
- `bulk`'s worst p99 more than halved, and the cause was not found. In a closed loop at the same rate the mean latency is the same, so the shorter tail may itself explain the longer p50.

## Not measured

Commits after 2c15272b, 40 million accounts, long loads, faults, TLS, an archive, dated IDs, and a ledger old enough for its ID window to forget.
Keeping undated IDs for good should cost the most in that last case. The figures cannot be compared with those of [the full loads](2027-01-03-cost-of-the-final-code.md).
