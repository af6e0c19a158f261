# What the first fixes cost

2245b39e against 49306969, alternately, three times each, on an idle 32-core virtual machine (AMD EPYC) with one disk. The loads were the
audit's `mixed` and `bulk`, and its `peak` cut down to a million accounts and 20 s at 150,000 a second. Every run held all the audit's checks.
49306969 has nearly all the fixes, but not the changes that their reviewers made later. Nothing was tuned.

| Load | Figure | 2245b39e | 49306969 |
|---|---|---|---|
| Short `peak` | p50, ms | 5.7, 5.8, 5.4 | 9.3, 6.7, 6.7 |
| | p99 in a typical second, ms | 11.8, 11.7, 11.3 | 18.2, 12.5, 12.7 |
| | Worst p99, ms (goal 10) | 12.9, 14.9, 12.9 | 21.5, 14.0, 14.5 |
| | Processor time for a transfer, µs | 79, 81, 79 | 82, 81, 81 |
| | Bytes written for a transfer | 245, 245, 247 | 249, 270, 270 |
| `mixed`, three sites 10 ms apart | p50, ms | 16.9, 16.3, 16.6 | **28.4, 28.7, 29.2** |
| | p99 in a typical second, ms | 24.6, 23.6, 24.8 | **36.9, 37.4, 39.4** |
| | Worst p99, ms (goal 40) | Met in all three | **42.5, 53.3, 44.5: missed** |
| | Processor time for a transfer, µs | 58, 57, 56 | 58, 59, 60 |
| | Bytes written for a transfer | 216, 220, 219 | 247, 242, 239 |
| `bulk` | Million transfers a second | 1.43, 1.06, 1.47 | 1.51, 1.07, 1.20 |

The fixes were not timed one by one. From how they work:

- The 12 ms across sites, and about 1 ms at one site, are what [C19](../bugs/C19.md) should cost. A request with a hold waits for one more
  round trip, and in `mixed` most transfers share a request with a hold.
- The tenth more bytes are the end marks of [A2](../bugs/A2.md).
- `bulk` follows the shared disk, and shows no difference beyond its noise.

The host took the most processor time from the first run of 49306969, which has the slowest `peak`.
