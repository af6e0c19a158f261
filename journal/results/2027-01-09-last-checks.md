# The last checks of the round of fixes

**These did not all pass.** The product's last change is 4d36786d. It differs from fd67e6ea only in [W302](../bugs/W302.md). Everything shared one 32-core machine, on pinned cores.

| Check | Commit | Result |
|---|---|---|
| Ten minutes in the lab, with an upgrade from b6526551 and the raise. Seed 2083 | fd67e6ea | Passed |
| Ten minutes in the lab, with every fault and two standbys. Seed 13291 | fd67e6ea | Passed |
| Ten minutes in the lab, ending in a restore. Seed 4717 | fd67e6ea | **Failed.** *Receipts* broke once, and the checker was wrong: [W273](../bugs/W273.md) |
| The same, with that mended | 4d36786d | **Failed.** *Receipts* broke three times, and the checker was wrong again: [W274](../bugs/W274.md) |
| The audit's eleven scenarios, once, and its `faults` and `payments` loads | 4d36786d | Passed |
| Directories, archives and receipts of 2245b39e, bd276b04 and b6526551 | 4d36786d | All opened whole |
| An independent record of requests under faults, in 45 runs | b4e38df5 | No loss, second run of a request, or stale read. It found [W270](../bugs/W270.md) and [T20](../bugs/T20.md) |
| The same check, in 16 runs | 4d36786d | Passed |
| Timing against b6526551 | 804a1340 | See [the cost](2027-01-09-cost.md) |
| 4,650 fresh seeds, from 1000000005000000 | 31753f7f | **One failed:** [W266](../bugs/W266.md) |
| 16,180 fresh seeds, from 1000000006000000 and 1000000007000000 | fd67e6ea, 4d36786d | **Seven failed:** [W267](../bugs/W267.md), [W268](../bugs/W268.md), [W269](../bugs/W269.md), [W275](../bugs/W275.md), [W276](../bugs/W276.md), and one like [W282](../bugs/W282.md), all of which fail on b4e38df5 too; and a second like W268, which was not tried there |
| `make evaluation` | 4d36786d | **Failed** in 37 of 33,384 cases: [W277](../bugs/W277.md) |
| Planted bugs | 4d36786d | All 625 caught |
| The README's demo, in a fresh clone | 4d36786d | Passed |

The lab had `TLS=1 ARCHIVE=1 RATE=3000`, and seven or eight cores for each run. The seeds were of every size, and a fifth of them disasters.
The 262 earlier reproductions were not run again, and the flood of holds was not measured again.

## What became of [the earlier failures](2027-01-09-final-checks.md)

| Failure | Cause |
|---|---|
| *History*, in two runs of the lab | [W271](../bugs/W271.md), fixed, and [W272](../bugs/W272.md), open |
| *Rules* | [W270](../bugs/W270.md), fixed |
| The seeds | [W231](../bugs/W231.md), [W260](../bugs/W260.md) and [W261](../bugs/W261.md) in the product, and [W262](../bugs/W262.md) and [W263](../bugs/W263.md) in the simulator. [W223](../bugs/W223.md) is open |
| The third denial's exit code | The test was wrong. Its first attempt had timed out, so the command rightly called the outcome unknown. That repeated on one core. The test now allows it, and checks the log too |
| Three of the weaker checks | [W264](../bugs/W264.md), [W265](../bugs/W265.md) and `judgeDenial` were tightened, and read independently. Random runs still do not reach E116 |

`make gateways` had also been broken by [V24](../bugs/V24.md), and had not been run since. Its restores undo a gateway's firm-only setting, so `open` rightly asked for the plan's token. The tests now give it.
