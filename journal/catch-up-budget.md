# The pace of a catch-up

**The problem.** A late replica should be whole soon, a wiped one should rebuild at 200 MB/s, and the banks' p99 should no more than
double meanwhile. On one machine all three pull on the same disk.

**How it works.** Ten times a second the primary tells everyone its slowest commit. While that is near the usual, the rate climbs by a
step; when it is half as much again, and 3 ms more, the rate is cut. The floor is 64 MB/s.

**The first full-size run** (101 million entries, on a quiet machine whose disk gave 450 to 800 MB/s) was whole in 34.5 s of the 180 allowed, but
its worst p99 went from 13 ms to 37. The harm was in the four seconds after the checkpoint had been fetched. We changed two things at once:

- Chores are paced by how fast the applied position moves, and opening the books moved it by 100 million at a stroke. That lifted their limit for
  about three seconds, which fits. A leap no longer counts (267d38e). We found this by reading, and have not measured it alone.
- There was time to spare, so the step went from 24 to 12 MB/s, the cut from a fifth to a quarter, and the ceiling from 600 to 400 (d8cbf8a).

**Measured** at f0b3f09, single runs under 60,000 single transfers a second, with six replicas on one disk. For the wiped replica
(`scripts/bench/capacity.py rebuild`), the p99 is the median second's; for the late one, that of the worst ten seconds.

| | Load average | Budget | Took | MB/s | p99 before, ms | Meanwhile |
|---|---|---|---|---|---|---|
| Wiped, 2.6 GB | 21 | On | 18.5 s | 140 | 4.7 | 8.2 |
| | 13 | Off | 5.7 s | 451 | 5.9 | 12.8 |
| Wiped, 1.8 GB | 64 | On | 21.9 s | 83 | 258 | 104 |
| 31 million behind | 70 | On | 37.3 s | | 139 | 130 |
| | 64 | Off | 15.8 s | | 156 | 86 |

So on the quiet machine the budget kept the p99 within twice its usual, which running flat out just failed to do, and took three times as long.
**It misses 200 MB/s.** The last three rows say nothing about latency, which other work had ruined already.

**What they do show** is the weakness of the design. The budget cannot tell whether it is the cause of a slow commit, so on a noisy machine it sinks to its
floor and helps nobody. One slowest commit in a tenth of a second is also a jumpy signal. A better one would compare periods with and without
fetching, and yield only by the difference. Until then, an operator who wants the redundancy back more than the milliseconds can start the
rebuilding replica with `--no-budget`.
