# S724: flow control misses its bounds on the fastest simulated hardware

**Status:** open

**Found by** the first run of all 200 checks of `make flow-control`, after the fix of [S401](S401.md). It was made in two parts, before that fix's last change. 195 passed, and seed 0 was mended by that change.

| Seed | Hardware | Requirement | Measured | Without S401's fix | Allowed |
|---|---|---|--:|--:|--:|
| 44 | One site; disks of 927 µs and 83 µs a block; links of 354 MB a second | `Rate`: p99, ms | 41.4 | 41.4 | 36.4 |
| 44 | | `Overload`: the small banks' p99 | 106.5 | 104.1 | 91.3 |
| 44 | | `Flood`: the share of its rate that the flood keeps | 0.60 | 0.60 | 0.7 |
| 25 | | `Flood`: the small bank's p99 | 65.1 | 68.1 | 57.4 |

**Cause.** Not traced. By reading, a small batch gets an append and a superblock of its own between two large ones, so that it need not wait for the second. In seed 44 those two flushes take over half as long as a large request's blocks do.

**Fix.** None was tried.

**Test.** `known_bug_s724_a_flood_keeps_its_rate_beside_payments_on_wide_disks_with_slow_flushes`
