# Performance on one machine, 1 January 2027

The number that matters is the p99 wait in the worst ten seconds, at 150,000 single transfers a second from 900 unequal
banks. The aim is 10 ms, and **the last three runs of `peak` all missed it, with 20, 63, 1,688 ms.** The best whole run, of an earlier commit on another machine, had 8.7 ms.
All six replicas flush to one virtual disk, which may all but stop for a second or two, and the host may take several cores away.
[journal/peak-latency.md](../peak-latency.md), [wake-ups.md](../wake-ups.md) and [sharing-a-disk.md](../sharing-a-disk.md) have the profile, what was tried, and what bounds it.

With payments and files mixed, and sites 10 ms apart, the worst p99 at 150,000 a second is under 30 ms, and 600,000 a second are served within
55 ms. One bank that floods with full requests adds 30 to 50 ms to another's p99. [results/](2027-01-02-flow-control.md) has those runs.
The rest of this page predates the present [flow control](../../docs/design/write-path.md#flow-control) and write path.

## The machine

A virtual machine with 32 cores (AMD EPYC) and one disk ran all six replicas and the load, and nothing else. Its host took away 0.1 to 2 cores over a run, and up to 10 for seconds on end.
Alone, in one trial just after these runs, its disk took 20 GB at 820 MB/s, where the targets assume 2 GB/s. The replicas ran as root, and so could [raise their threads' priority](../../docs/troubleshooting.md#slow-writes).

The load is an outside audit's, which knows mendlog only by its contract, and replays the whole log against every answer. Every promise held in every run, though the baseline's
left out the closing scrub. The code is that of a5e3aa8 unless another commit is named. All its runs are shown, in order, but for a few with a profiler or with the data in memory, which are [in the journal](../peak-latency.md#the-load-stalls-too).

## Against the baseline

The [baseline](../baseline.md) (09d6704) and the present code, in turn.

| | Baseline | Now | Target |
|---|---|---|---|
| `peak`: worst ten seconds' p99, ms | 25, 508, 36 | 20, 63, 1,688 | 10: **missed** |
| p99.9, ms | 29, 516, 45 | 23, 62, 1,327 | 50: **met once** |
| The median second's p99 at the full rate, ms | 17, 32, 22 | 11, 16, 31 | |
| p50, ms | 7.9, 13.1, 10.4 | 5.9, 7.2, 12.4 | |
| Processor time for a transfer on one replica, µs | 17 to 18 | 12 to 14 | |
| Most memory on one replica, MiB | 3,512 to 3,617 | 3,821 to 3,874 | |
| `bulk`: millions a second | 1.35, 1.15, 1.47 | 1.26, 1.27, 1.33 | 1.5: **missed**. Or half the disk's ceiling: met, since it writes about 780 MB/s |
| Longest pause, ms | 271, 291, 219 | 129, 358, 266 | |
| Most memory on one replica, MiB | 725 to 760 | 531 to 540 | |

- **Two pairs of `peak` were better than the baseline, and the third far worse.** In that run the disk finished 430 writes a second for two seconds, where it usually finishes 22,000, and the host then took 5 to 10 cores for twenty more.
  We have now seen such a stop in three of our last six runs and in none of the baseline's six, and do not know whether that is luck.
- **`bulk` is no faster than the baseline.** The disk decides. With the data in memory it has run at 2.4 million. See [journal/bulk-rate.md](../bulk-rate.md).

## The other targets

| Workload | Target | Measured | | At edf1d87, on an Intel Xeon |
|---|---|---|---|---|
| `failover` | Longest pause 300 ms, at the full rate | 179, 182, 197 ms | Met | 185, 189, 178 |
| `rot` | Worst p99 15 ms | 18, 45, 27 | **Missed** | 75, 9.0, 10.0 |
| `sites` | Worst p99 35 ms | 100, 67, 97 | **Missed** | 40, 30, 43 |
| `bulk-40m` | 1 million a second | 1.15, 0.73, 0.69 | **Met once of three** | 0.99, 1.34, 0.87 |
| Ten fault-free minutes at the peak | No view change | None, in three runs | Met | None in one run, with a million accounts, and two replicas' data in memory |
| 100 million entries behind | 3 minutes, and at most twice the p99 before | Not run again | | At f659242, elsewhere: 38 s; 14 ms against 16 |

- **This machine is slower for single transfers than the Xeon was.** There a usual second of `peak` had a p99 of 7 or 8 ms, and the baseline's 13 to 19. Its worst ten seconds had 1,163, 221 and 3,441, against the baseline's 30, 315 and 262,
  and `bulk` ran at 1.37, 1.63 and 1.66 million, against 1.71, 1.41 and 1.68.
- **The code has not got slower since,** as far as three more pairs in turn on this machine can show. `sites` had 100, 73, 110 at edf1d87 and 95, 92, 93 now. `rot` had 24, 22, 18 and 47, 20, 22; the host took 2.5 cores during the 47.
- `rot` has the load of `peak` with a million accounts. Its median second had a p99 of 14, 22, 20 ms, much like that of `peak`, so the machine seems more to blame than the damage.
- In `sites` the median second had 47, 43, 37 ms, against 17 to 23 on the Xeon. The delays between sites run in the audit's process, which was itself 4 to 9 ms late at p99.
- **The load stalls itself, at fixed moments:** for about 50 ms in second 76 of `peak`, and for 50 to 100 ms in seconds 70 and 74 of `sites`, which is most of why its worst p99 is so far above its usual. See [the journal](../peak-latency.md#the-load-stalls-too).
- The ten minutes were `mendlog bench`'s, with 40 million accounts, and two replicas' data in memory since the disk has room for only four. Their median second had a p99 of 11, 9 and 10 ms, and their worst ten seconds 19, 459 and 303.
- `bulk-40m` begins by writing 14 GB of accounts, so most of it runs after the disk has slowed.

## Overload, floods and slow replicas

Three runs each, of `scripts/bench/overload.py`. [journal/overload.md](../overload.md) has the designs, and the figures of earlier commits.

| | Aim | Measured | |
|---|---|---|---|
| Twice the best rate in singles, with the replicas on five cores | Keep 90% | 95, 125, 92%, in under 490 MiB, with 2,300 to 4,000 `RESOURCE_EXHAUSTED` | Met |
| In batches, just after finding the best rate | Keep 90% | 97, 48, 77%, in under 570 MiB | **Met once of three** |
| In batches, each load on a new cluster | Keep 90% | 96, 95, 107% | Met |
| A small bank's p99 is normal again | In 2 s | At once, in five of the first six runs. After the one that kept 48%, not in the 4 s that we watched | **Missed once** |
| Five kinds of flood | Twice a small bank's usual p99 | 1.1 to 1.8 times | Met |
| Another bank's batches of 10,000 | The same | 4.0, 4.5, 4.4 times | **Missed** |
| A frozen backup | p99 as before, ms | 11.7, 8.0, 6.0, after 10.9, 6.6, 8.3 | Met |
| A backup with a slow disk | The same | 11.5, 6.8, 5.0, after 10.9, 6.8, 4.5 | Met |
| A primary with a slow disk | Replaced | In 1.1, 1.2, 1.1 s | Met |

- A p99 here is that of the median second. The worst second of a flood had up to 35 ms, and one with a slow backup 39.
- **The second row also measures the log's growth.** With no overload at all, a second spell of batches keeps 84 to 90% of the first. That does not account for the 48%, which we did not trace.
- "Normal again" counts from when the load's clients have sent their backlog: 1 to 3 s after the offer ends for batches, and 6 to 10 s for singles. In batches those clients hold back nearly all of the excess themselves.
- The 125% means that the best rate came out low in that run: 330,000 a second, against 428,000 and 493,000.

## Elsewhere

**On six separate machines** of four cores, at earlier commits and not since, full batches ran at 1.3 to 2.3 million a second, against a target of 450,000. With sites 10 ms apart they held 150,000 through the loss of the primary's site, and the
longest wait then was 416 to 496 ms (up to 1.3 s on busier hosts). **With no fault the median second's p99 was 53 to 57 ms, which misses the 35 aimed for.** It used to pass a second at times, because the load's
machine dropped packets; it carried all 900 banks on one interface. See [performance-six-machines.md](2027-01-01-six-machines.md).

Memory, disk, restarts and rebuilding are in [capacity.md](../../docs/performance.md#sizing).

With TLS, `mendlog bench` kept 85% of its rate in single transfers (351,000 against 412,000 a second, medians of three alternate runs).
A rolling restart of all six under 60,000 a second lost nothing, and paused for 72, 81 and 186 ms in three runs. Those are of ef2d973, on B.
An earlier commit, on that machine when overloaded, paused for 310 ms in one run of eight.

## Plots

![Latency against load, through a fail-over, and through a catch-up](2027-01-01-latency.png)

One run each of `mendlog bench`, with a million accounts. Its clock starts about 0.3 s after the one that times the events, so they are drawn a little late.

## Measuring it yourself

```sh
cargo build --release
target/release/mendlog dev &      # six replicas, with their data in ./mendlog-data

# Like peak, bulk and bulk-40m
target/release/mendlog bench --rate 150000 --clients 900 --accounts 40000000 --holds 0.3 --duration 60s
target/release/mendlog bench --batch 8000 --clients 8 --in-flight 2 --accounts 1000000 --duration 30s
target/release/mendlog bench --batch 8000 --clients 8 --in-flight 2 --accounts 40000000 --duration 30s

# The plots. Each benchmark starts and removes a cluster of its own.
for it in load failover catch-up; do scripts/bench/latency.py $it; done > figures.jsonl
scripts/bench/plot.py figures.jsonl latency.png

scripts/bench/latency.py calm --in-memory 2
for it in followers settle catch-up flood; do scripts/bench/feeds.py $it; done
for it in twice twice-afresh floods slow; do scripts/bench/overload.py $it; done
scripts/bench/overload.py twice --batch 1 --clients 48 --in-flight 256 --threads 8 --cores 5
scripts/measure-tls.sh rate
scripts/measure-tls.sh restart
```
