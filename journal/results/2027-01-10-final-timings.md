# The baseline, 24aac7d3 and the last builds of 0.6.0

**Production missed its p99 in all three runs of 140 s. The audit's `target` passed three times in memory. `bulk` is 1.27 times the baseline, and `peak` is slower than the baseline.** No checked run had a wrong answer.

Two virtual machines with 32 AMD EPYC cores ran nothing else, but their hosts did. The builds were `cargo build --release`, and took turns. Times are in ms, and *taken* is the cores that the host took.

## Production

```sh
benchmarks/production/run.py --data /dev/shm --patience 50
benchmarks/production/run.py --seconds 20 --disk 112 13 --patience 25      # 90 for 5bbc2a28
benchmarks/production/run.py --seconds 20 --data /dev/shm --ids undated --binary OLD --patience 25
```

| Build and load | Round | A second | p50 | Worst p99 | Worst second | Longest pause | µs an entry | Feeds' lag, p99 | Archive's lag | Taken |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| a9bc0357, 140 s in memory | 1 | 1,000,232 | 59 | **240** | 317 | 64 | 15.81 | 124 | 0.6 s | 0.0 |
| | 2 | 981,342 | 210 | **Over 60,000** | Over 60,000 | 154 | 14.36 | 22,413 | 1.4 s | 8.9 |
| | 3 | 1,000,864 | 87 | **268** | 322 | 37 | 14.00 | 175 | 0.6 s | 6.5 |
| a9bc0357, 20 s on volumes | 1; 2; 3 | 999,819; 915,971; 1,004,053 | **Not checked** | | | | | | | Not recorded |
| 5bbc2a28, 20 s on volumes | Second machine | 993,248 | 72 | **122** | 181 | 32 | 14.65 | 126 | 0.6 s | 2.0 |
| 24aac7d3, 20 s in memory | 1 | 985,526 | 61 | **111** | 154 | 30 | 19.85 | 114 | 11.9 s | 0.1 |
| | 2 | 869,994 | **Not checked** | | | | | | | 2.2, with its setup |
| | 3 | 955,110 | 176 | **1,401** | 1,827 | 104 | 18.69 | 11,731 | 12.9 s | 5.0 |

**The second long run left 1,404,573 transfers unanswered.** The other checked runs left none. The unchecked runs did not finish within 25 s of the load's end, and their rate is that of commits.
Given 90 s, the run on volumes finished, with 96 bytes of disk traffic for an entry. The unchecked ones wrote 97 to 98, 81 to 92 and 91 to 94 bytes, and only the second read any (3 to 13).

## The audit, in memory

```sh
audit --bin BINARY --dir /dev/shm --skip scrub load WORKLOAD.json    # the reference server with --unchecked
```

`target` was unchanged. **The others were shortened:** `peak` and `mixed` to 2 s at 60,000 a second and 10 s at 150,000, and `bulk` to 8 s. The baseline is 09d6704b.

**Only each run's last line was kept,** because the script that read the results had a mistake, and no time was left to run them again. So there is no p50 and no processor time.
That line gives the whole run's p99 if the run passed, and the worst ten seconds' p99 (in bold) if it missed. The rate is over all phases. Time also ran out during the third round of `mixed`.

| Load | Build | Thousands a second | p99 | Longest pause | Taken, with setup and checks |
|---|---|---|---|---|---|
| `target` (limit 100) | Baseline | 174. It was stopped after 100 s, unchecked, and not run again | **64,487** | 382 | 0.0 |
| | 24aac7d3 | 865; at least 840; 866 | 80; **100.35**; 70 | 39; not kept; 39 | 0.1; 0.2; 0.0 |
| | 5bbc2a28 | 873; 871; 867 | 78; 77; 73 | 33; 49; 39 | 0.0; 0.0; 0.0 |
| `bulk` | Baseline | 2,098; 2,103; 2,214 | 90; 94; 87 | 52; 75; 57 | 0.1; 0.0; 0.0 |
| | 24aac7d3 | 2,248; 2,340; 2,467 | 97; 92; 95 | 41; 41; 49 | 0.0; 0.0; 0.0 |
| | 5bbc2a28 | 2,460; 2,667; 2,789 | 84; 77; 77 | 40; 52; 34 | 0.4; 0.0; 0.0 |
| `mixed` (limit 40) | Baseline | | **58.9; 43.5; 41.0** | | 0.3; 0.0; 0.0 |
| | 24aac7d3 | | **51.7; 51.7; 47.6** | | 0.0; 0.0; 0.0 |
| | 5bbc2a28 | | **46.1; 44.0** | | 0.0; 0.0 |
| | The reference server | 135; 137 | 31.5; 31.0 | 13; 12 | 0.0; 0.0 |
| `peak` (limit 10) | Baseline | 135; 135 | 7.7; 6.1 | 4; 3 | 0.1; 0.0 |
| | 24aac7d3 | | **12.0; 11.1** | | 0.1; 0.0 |
| | 5bbc2a28 | | **22.8; 11.9** | | 0.8; 0.0 |
| | The reference server | 135; 135 | 1.7; 1.5 | 3; 5 | 0.0; 0.0 |

**The baseline met `peak`'s limit in both runs, and neither later build did.** `target` was not run on a real disk.
