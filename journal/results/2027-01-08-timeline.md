# The timeline of a payment, and its variants

**Every goal for `peak` and `mixed` is still missed.** On a quiet host `peak` had a p50 of 9.7 to 11.4 ms and took 76 to 84 µs a transfer, against the reference server's 1.94 ms and 23 µs.
`mixed` had 31.5 and 32.4 ms. [timeline-of-a-payment.md](../timeline-of-a-payment.md) has the timeline and the decisions.

## Method

A 32-core virtual machine (AMD EPYC) with one disk ran nothing else. The first round was f5e54979, and the second 26cd87b8, each with [the probes](../timeline-of-a-payment.patch).
The loads were the audit's, cut to a million accounts and 6 to 36 s. All replicas changed variant together, in random order, every 110 to 440 ms. **Each row is one run,** so compare only within it.

```sh
sh lab/build.sh "$AUDIT" "$PWD/audit"
python3 lab/run.py "$PWD/audit" target/release/mendlog "$AUDIT/workloads/peak.json" 30 150000 'base!' spin=2000 pin=31
```

A variant is followed by its p50 and p99 at the client, in ms, and its processor time for a transfer, in µs. The switch `step` was only in the first round, and is not in the patch.

| Short for | Switches | Short for | Switches |
|---|---|---|---|
| S | `spin=2000,pin=15` | G | `skip=3,ask=400` |
| P | `patient,defer,nooffer` | D | `defer=80,eighths=4` |
| T | `soft=31,hindered=10` | U | `clean,oneflush,onemark,zeros=4` |

## The first round

The host took at most 0.3 cores. Every run of mendlog held the audit's promises, with Scrub skipped.

| Load | Variants |
|---|---|
| The reference server | 1.94, 3.1, 23 |
| `peak` | `base` 11.38, 19.1, 78; S 9.29, 34.5, 96; S and P with `wspin=2000,cspin=2000,gap=1,nogate,oneflush,fwd=1` 9.03, 50.0, 119 |
| `peak` | `base` 9.66, 15.3, 76; `spin=100` 9.40, 15.9, 90; `spin=2000` 8.39, 24.8, 95; `pin=1` 9.95, 19.8, 81; `pin=3` 9.79, 17.4, 78; `pin=12` 9.92, 16.2, 73; `pin=13` 9.38, 15.9, 73; `pin=15` 8.91, 14.2, 74; `pin=31` 8.71, 15.4, 85; `wspin=300` 10.06, 16.6, 83; `cspin=500` 10.37, 19.1, 86; `gap=1` 9.96, 17.3, 87; `gap=300` 9.92, 17.3, 84; `gap=1200` 10.15, 15.4, 75; `nogate` 9.75, 19.7, 85; `ask=300` 10.00, 15.4, 80; `noinline` 10.04, 17.7, 79; `fwd=1,delay=1` 9.82, 15.3, 78 |
| `peak`, all with S | Alone 9.45, 16.1, 88; `oneflush` 9.18, 25.1, 90; `defer` 9.95, 19.2, 89; `patient` 10.73, 27.9, 89; P 10.21, 23.7, 87; `patient,step=1` 10.78, 20.6, 87; `patient,step=2` 9.72, 16.9, 86; `patient,step=3` 10.34, 19.2, 84; `step=4` 10.02, 16.8, 88; `wspin=2000` 10.32, 20.3, 98; and `cspin=2000` too 10.21, 18.4, 106; `noinline` 10.08, 21.1, 90; `gap=1` 11.45, 23.9, 97; `nogate` 9.04, 16.4, 89; `share` 9.96, 21.0, 89 |
| `peak` | `base` 10.56, 18.9, 84; `oneflush` 10.42, 19.7, 86; `defer` 10.63, 18.4, 88; `patient` 11.18, 20.7, 83; P 10.43, 17.7, 83; `patient,step=1` 11.21, 20.2, 83; `patient,step=2` 10.63, 18.2, 77; `patient,step=3` 11.37, 19.8, 75; `step=4` 10.65, 16.3, 81; `share` 10.36, 15.8, 83 |
| `peak`, huge pages | `base` 10.44, 18.4, 78; S 8.45, 14.2, 92; `pin=15` 9.45, 14.8, 75 |
| `peak`, data in memory | `base` 6.33, 10.3, 92; S 4.90, 8.6, 103 |
| `mixed` | `base` 31.52, 49.2, 66; S 28.92, 40.6, 76; `nogate` 22.53, 34.1, 61; `ask=300` 33.75, 44.8, 67; S and P 28.31, 36.9, 80; S and `oneflush` 30.63, 40.0, 76; S and `step=4` 32.20, 39.9, 76; `pin=15` 36.51, 47.2, 59; `noinline` 32.42, 40.2, 66 |

## The second round

Here a p50 is the median of the turns' medians. The first run [lost data through a faulty switch](../timeline-of-a-payment.md#a-loss-that-was-the-probes), so the disk's switches have no figures of their own.
The others held the audit's promises, with Scrub skipped.

| Load | Cores taken | Variants |
|---|--:|---|
| `peak` | 7.1 | `base` 30.77, 64.8, 73; `early` 29.02, 75.5, 73; G 30.85, 108.0, 75; `nogate` 30.70, 67.3, 71; `gap=300` 30.98, 75.1, 75; T 27.32, 102.0, 72; T with `hindered=25` 28.10, 76.3, 73; `pin=31` 27.82, 155.7, 75; D 30.81, 143.2, 77; D and `noidle,mingap=1000` 30.88, 125.5, 76; the same with 2000, 30.38, 89.7, 74 |
| `peak` | 6.7 | `base` 34.86, 84.4, 73. The rest have `early`, G and D: alone 33.66, 78.5, 76; T 27.02, 69.8, 75; T and `nooffer` 28.83, 62.9, 76; T and U 27.12, 91.2, 80; U and `pin=31,spin=2000` 24.05, 86.3, 92 |
| `target` at 700,000 | 1.2 | `base` 62.46, 199.3, 19; `falloc=32` 66.69, 150.7, 19; D 69.39, 169.2, 20; T 67.77, 138.5, 19 |
| `mixed` | 0.1 | `base` 32.39, 51.6, 65; D 31.76, 44.9, 66; D and `noidle,mingap=800` 31.14, 40.4, 69; T 32.46, 47.5, 60; `falloc=4` 31.00, 40.5, 63 |
| `peak` at 60,000 | 0.2 | `base` 8.67, 14.2, 147; `early` 8.35, 16.2, 149; G 8.53, 14.5, 147; D 8.89, 16.0, 155; T 8.13, 15.0, 144; all four 7.78, 13.5, 150 |

## A site down, and one slow disk

These are quick profiles on a busy machine, with emulated links and disks. Sites are 10 ms apart, the load is 60,000 a second in requests of 50, and replicas use `--io thread`.
A site is lost, and then one backup's flushes take 30 ms. The goal is a p50 under 140 ms. No answer was wrong. The two builds did not alternate.

| | Cores | p50, ms | p99 |
|---|--:|---|---|
| bd276b04 | 6 | 264, 259, 253 | 319, 311, 307 |
| 8eefa592 | 6 | **144**, with 72 before the fault | 234 |
| 8eefa592 | 10 | 129, 126, 122 | 181, 168, 168 |
