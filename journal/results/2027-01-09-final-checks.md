# The first final checks of the round of fixes

**These checks did not all pass.** They shared one 32-core machine with builds and other tests, at a load of up to 500. [The last checks](2027-01-09-last-checks.md) say what became of their failures.

| Check | Commit | Result |
|---|---|---|
| The audit's eleven scenarios, once | da9cd9c0 | Passed |
| 262 earlier reproductions | da9cd9c0 | 245 passed. D4 and E19 failed, as they did on 0.4.0. Fifteen could not be set up. Mended copies of those passed on 9830a4bf, and an independent reader found three of them weaker |
| Directories, archives and receipts of 2245b39e, bd276b04 and b6526551 | da9cd9c0 | All nine cases opened whole |
| An independent record of requests under faults | da9cd9c0, c7306247 | No loss or wrong answer in 26 runs with 1,023 faults |
| Planted bugs | Just before 5e0e3acb | All 622 caught |
| Ten minutes in the lab with every fault, ending in a restore | e33a0eb4 | **Failed.** *History* broke eight times: two replicas refused calls as "fallen behind" while the primary had the `blur` fault. The last faults also overran the time |
| Ten minutes in the lab, with an upgrade from b6526551 and the raise | ae27f3a7 | Passed |
| Ten minutes in the lab with every fault and two standbys | 4c739bda | **Failed.** *History* broke five times. The first was a refusal as "fallen behind" |
| Ten minutes in the lab, ending in a restore | 4c739bda | **Failed.** *Rules* broke once: a transfer got `TOO_MANY_UNDATED_IDS`, and the model gives `DUPLICATE_ID`. Which is right was not found out. The last faults also overran the time |
| The Rust tests, at a load of 380 | 4c739bda | **One failed:** in `denials_that_are_sent_together_to_different_replicas_leave_a_quorum`, the third denial got no answer. Not diagnosed |
| Timing against b6526551 | | **Not run.** The cost of the fixes is unknown |
| `upgrade.sh`, with a debug build on three cores | Before 476bfca4 | **Failed.** Writes paused for 329 ms, and `bench` got no answer |

## Seeds

Of 30,000 seeds from 1000000004000000, at every size and a fifth of them disasters, 17 failed. They ran on each build as it came, from da9cd9c0 on.
The first ten pass after [W221](../bugs/W221.md), [W222](../bugs/W222.md), [E119](../bugs/E119.md) and three corrections of the simulator. These are the others:

| Seed | Replicas | Failure |
|---|---|---|
| 1000000004013685 | 1 | A stale read, since fixed: [W231](../bugs/W231.md) |
| 1000000004027503 | 5 | A replica computed a different checkpoint, since fixed: [W260](../bugs/W260.md) |
| 1000000004023682 | 1 | A write was never answered, since fixed: [W261](../bugs/W261.md) |
| 1000000004013528, 1000000004020292 | 5, 6 | A superblock had no spare. Both were the simulator's fault: [W224](../bugs/W224.md), [W262](../bugs/W262.md) |
| 1000000004013466 | 3 | A replica gave up a disk that the simulator took for sound: [W223](../bugs/W223.md) |
| 1000000004014301 | 3 | A plan was refused, since its sources' logs could not be compared. The simulated operator had no case for that: [W263](../bugs/W263.md) |

## Checks that are weaker than they were

An independent reader found these:

- `has_missed_a_tip` also excuses a halt beside a foreign ledger's objects, or a tail that an earlier plan gave up. Since mended: [W264](../bugs/W264.md).
- The simulated operator gives `accept-time` on the replicas' own warning, so a baseless doubt by all of them passes. Since mended: [W265](../bugs/W265.md).
- The lab's `judgeDenial` excuses a missing receipt in more cases than the one that it was changed for.
- Random runs no longer reach E116, and no planted bug removes only `Standing::Displaced`.
