# Tests after the second fixes

These follow a407ea2a, which had [the first fixes](2027-01-02-after-the-first-fixes.md). [The promises](2027-01-02-promises-after-the-second-fixes.md) have their own page.

## Cost

a407ea2a against adbd6845, alternately, three times each, on an idle machine with the same loads as [before](2027-01-02-cost-of-the-first-fixes.md).
adbd6845 lacks the reviewers' last fixes, of which [F6](../bugs/F6.md) could slow `bulk`. Nothing was tuned.

| Load | Figure | a407ea2a | adbd6845 |
|---|---|---|---|
| Short `peak` | p50, ms | 7.0, 9.2, 9.1 | 7.7, 7.7, 9.6 |
| | Worst p99, ms (goal 10) | 15.7, 22.0, 21.5 | 17.2, 17.7, 25.3 |
| | Bytes written for a transfer | 256, 240, 241 | 261, 261, 245 |
| `mixed` | p50, ms | 28.7, 29.2, 29.7 | 29.2, 30.0, 30.0 |
| | Worst p99, ms (goal 40) | 41.5, 46.1, 44.5 | 40.5, 47.6, 43.5 |
| `bulk` | Million transfers a second | 1.38, 1.17, 1.37 | 1.39, 0.95, 1.03 |

Latency shows no difference beyond the noise, and both commits miss both goals. `bulk` was a fifth slower or more in two pairs of three, with no more processor time
for a transfer. It follows the disk, so three pairs cannot say whether that is a cost.

## Attacks

All of `make attacks` ran once at a407ea2a, beside other work that kept the load average between 14 and 46. Five of the 42 rows missed the p99 of 50 ms:
`header_references` (266), `header_table_pinning` (252), `hello_flood_from_many_addresses` (235), `expiry_flood` (66) and `duplicate_flood` (98). No honest call failed.
`hold_flood` passed, with 34 ms.

Further runs were made to find the causes, at a load of 57 to 228, beside a probe that timed flushes of the same disk.

- Those five and `hold_flood` passed once with the data on the disk, which did not stall then, and once with it in memory.
- In three more runs of the first three, `hello_flood_from_many_addresses` failed once, in the seconds in which a flush took up to 397 ms.
- `unread_errors_of_unknown_methods` failed 8 of 11 runs, mostly with no stall of the disk. That showed the cause of [D23](../bugs/D23.md), and the row passed both runs with just that fix.
- `stalled_connections` failed 3 of 9 runs before the fix, and neither of two after it. `unread_errors_of_health_checks` failed 2 of 10 before, and one of two after, during a stall of the disk.
- `unread_answers` failed one of two runs after the fix, in its first second, and that is not explained.

Two other changes, to the order in which a bank's tasks and connections resume, were tried and dropped, because they made no clear difference.

**On an idle machine, at 1e23be0b, 41 of the 42 rows passed,** in one run. No flush stalled, no honest call failed, and no replica passed 694 MiB. `silent_sockets` failed, with a p99
of 50.6 ms, and was not run again. The next highest were `unread_answers` (38), `stalled_connections` (30) and the floods of holds, expiries and duplicates (26 to 29).

## Fresh seeds

At 35ea52df, 800 seeds from 580000 passed with six replicas, 500 from 590000 with five, and 700 from 600000 with three. Over 15,000 ran on earlier commits, as the fixes
landed. They and the fixed seeds of CI found A43, A45, A58, A60, A63, A67, A95 and A98. The enumeration of three faults found A46, and passed with its fix.

## The reviews' scripts, and the audit

At 35ea52df, 109 of the 121 scripts that showed the 96 bugs pass as they are.

- One fails, for the overdue holds that are left of E19. Both of E5's now pass.
- Eleven pass only as mended copies, each checked by a reviewer who had not written it. Eight are [as before](2027-01-02-after-the-first-fixes.md#the-reviews-scripts).
  Those for A10, A11 and B10 now need `--archive` or `--no-archive`, which [A6](../bugs/A6.md)'s fix demands of a recovery with no proof.

The audit's `scenario all`, `faults` and `payments` pass on the same commit.

## CI

| Commit | Result |
|---|---|
| fc54e3a0 | Stopped by hand. Fifteen tests of real processes had failed while other runs had priority, at a load of up to 426. Most had waited a minute with no progress |
| 7a512d68 | Failed: a race in a new test of `import`, and a fixed seed that showed [A45](../bugs/A45.md). Both are mended |
| 2c683c9a | Passed, in 615 s |
