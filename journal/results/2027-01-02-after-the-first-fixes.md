# Tests after the first fixes

All on one 32-core machine. [The check of the promises](2027-01-02-promises-after-the-first-fixes.md) and
[the cost in speed](2027-01-02-cost-of-the-first-fixes.md) have pages of their own.

## Fresh seeds

At 0d8b5118. The reviews of each fix ran smaller batches of their own, which the pages in [journal/bugs/](../bugs/README.md) describe.

| Replicas | First seed | Seeds | Failed |
|---|---|--:|--:|
| 6 | 2640596032000000 | 4,000 | 2 |
| 5 | 426523650000000 | 1,500 | 1 |
| 3 | 2816849370000000 | 3,000 | 1 |
| 1 | 69098638000000 | 3,000 | 1 |
| 6, with `--disasters` | 4019975011000000 | 3,000 | 0 |

All five failures were stalls. None lost an entry or gave a wrong answer.

| Seed | What happened | Since |
|---|---|---|
| 2640596032002326 | A retry waited for 18,000 reads | Fixed: [D17](../bugs/D17.md). The seed passes with that fix alone |
| 2640596032000729 | One replica never decided whose directory it had | Open: [A12](../bugs/A12.md). Random runs now avoid it, and expected failures show it |
| 2816849370002111, 426523650001456 | No view formed, because a block that may have been acknowledged had no intact copy, beside old or empty disks | **Not resolved.** From the traces, this is the wait that [A3](../bugs/A3.md) costs at three and five replicas, and the simulator does not put the block back |
| 69098638001568 | A lone replica was still replaying its log, with steady progress, when the time ran out | **Not resolved.** Why the replay was slow has not been examined |

`make evaluation` at the same commit gave the same counts as before, with no wrong case.

## The reviews' scripts

At 0d8b5118, 109 of the 121 scripts that showed the 96 bugs pass as they are.

- Three fail, for the open bugs E5 and E19.
- Seven have a set-up that a fix has broken: B1 (two), B4, B12, B21, C5 and C17. One for D4 extrapolates from a rate limit, which is not what was changed.
  A mended copy of each passes, and was checked by a reviewer who had not written it.
- One for E2 could not send enough payments in its set-up on the busy machine. It passed in other runs.

A script that passes does not show that its bug is wholly fixed. The README lists the parts that remain.

## Attacks

Nine rows of `make attacks`, once, at 6faa074a, built without link-time optimization. No other work was known to be running. The limit on p99 is 50 ms.
No honest call failed in any row.

| Row | Memory, MiB | p50, ms | p99, ms | |
|---|--:|--:|--:|---|
| `none` | 67 | 7.8 | 17.5 | |
| `stalled_connections` | 454 | 12.7 | 100.5 | **Failed** |
| `unread_errors_of_json` | 282 | 11.0 | 47.1 | |
| `unread_errors_of_health_checks` | 293 | 9.4 | 67.8 | **Failed** |
| `unread_errors_of_unknown_methods` | 210 | 9.4 | 166.8 | **Failed** |
| `abandoned_archive_searches` | 164 | 9.4 | 25.9 | |
| `hold_flood` | 501 | 49.0 | 167.2 | **Failed** |
| `expiry_flood` | 488 | 12.6 | 128.6 | **Failed** |
| `duplicate_flood` | 296 | 9.6 | 61.1 | **Failed** |

Three of the rows were run again twenty minutes later, once for each release, built alike. These are p50 and p99, in ms.

| Row | 2245b39e | 6faa074a |
|---|---|---|
| `none` | 2.7 and 3.8 | 3.8 and 10.4 |
| `stalled_connections` | 2.7 and 28.3 | 3.5 and 21.4 |
| `hold_flood` | 15.2 and 95.6, **failed** | 3.7 and 29.2 |

The two runs of 6faa074a disagree, and the first was twice as slow even with no attack. One pass does not clear a failure, so
[D7](../bugs/D7.md) stays open, and the other failed rows are [D23](../bugs/D23.md).

## The audit

At 6faa074a, on a busy machine, `scenario all` and the workloads `faults` and `payments` passed, each at its first run.

## CI

| Commit | Result |
|---|---|
| e2f12230 | Two tests with S3 timed out, at a load average of 160. The test's S3 server was the cause: [B52](../bugs/B52.md) |
| 19dbbc35 | Passed |
| 9140a162 | `a_repeated_payment_is_resolved_after_its_first_entry_has_left_the_window` gave up after 60 s, while still filling the window. It ran at low priority beside the check of the promises, at a load average of up to 510, and took 51 s to reach its first pruning. The test was not changed |
