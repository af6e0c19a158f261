# S401: small banks wait too long in an overload on slow disks

**Status:** open

**Found by** `make flow-control`, on 860aa09a. In about 50 minutes on a loaded machine it ended 153 of its 200 runs, the smallest first. 149 passed, three missed a bound, and one (seed 30, `Drain`) was killed for memory while another run shared the machine. The largest 47 have no result.

| Seed | Requirement | The small banks' p99 | Allowed |
|---|---|---|---|
| 30 | `Overload` | 108.2 ms | 96.5 ms |
| 32 | `Overload` | 67.2 ms | 66.8 ms |
| 39 | `Flood` | 162.2 ms | 140.5 ms |

**Cause.** Not diagnosed, and the three may differ. All have disks that take over 170 µs a block.

**The check's memory** was no leak. A run keeps six disks and the checkers' history, about 2 KB a transfer and up to 9 GB, and there was one on every core. Each now has its own process, and they start only within a budget.

**Fix.** None.

**Test.** `known_bug_s401_a_small_bank_is_served_promptly_beside_a_flood_between_distant_sites`
