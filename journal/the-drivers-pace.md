# The driver's pace: polling within a site, and pausing between sites

**The problem.** With its data in memory, `peak` had a p50 of 6.8 ms, where the first version, 09d6704b, had 4.5. In production the drivers took a sixth of all processor time, and nearly as much at 200,000 entries a second as at a million.

All figures here are quick profiles, from 10 or 20 cores of a shared Intel machine, with builds that had no link-time optimization. All replicas changed variant together every 250 ms, and the load sorted its waits by variant.

| `peak` at 80,000 a second, on 20 cores | p50, ms | p99 | Cores |
|---|--:|--:|--:|
| Before | 6.33 | 11.4 | 11.2 |
| No io_uring for files in memory | 5.76 | 9.7 | 11.0 |
| That, and two near clocks asked every 0.5 ms | 5.57 | 9.1 | 11.0 |
| That, and polling for 200 µs | 4.42 | 8.0 | 12.0 |

Between sites 20 ms apart, at 150,000 entries a second, pausing took the primary's driver from 76% of a core to 67% and a backup's from 56% to 48%, for 1.1 ms more wait.
