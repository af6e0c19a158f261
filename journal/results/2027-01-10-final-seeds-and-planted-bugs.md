# The last seeds and planted bugs of level 6

**14,500 fresh seeds ran, of the 30,000 that were wanted, and only 700 of them on the final code.** Eighteen failed, and two of those still do. A seed of six replicas takes about 7 s of a core, and the machine was full with other tests.

## Seeds

There were 4,200 seeds with one replica, 4,500 with three, 1,400 with five, 3,000 with six, and 1,400 disasters.

| Build | Seeds | Failed | Causes |
|---|--:|--:|---|
| ab0a1ee8 | 7,800 | 13 | Two wrong answers ([S391](../bugs/S391.md)), stalls ([S390](../bugs/S390.md), [S397](../bugs/S397.md)), and faults of the simulator (S395, S396, S398, S399) |
| 7d87d4e2 | 1,300 | 1 | [S399](../bugs/S399.md) |
| c63d04b8 | 1,700 | 0 | |
| 5bbc2a28 | 1,000 | 0 | |
| d69035f7 | 2,000 | 4 | Two were [S525](../bugs/S525.md), a fault of the checker. The other two are below |
| b3493912 | 700 | 0 | |

| Seed on d69035f7 | Replicas | Failure |
|---|--:|---|
| 2755457461000164 | 6 | **Undiagnosed.** Some clients were never served in time. All six replicas were in one view, with no damage, and 328 entries from the end of a log of 53,017 |
| 2789923691000155 | 1 | No plan could be made, since the only store kept failing to read an object. By reading, the planner is right to refuse, and the simulated operator lacks a step. It is not mended |

**Replaying the failed seeds on a later build found one more wrong answer,** [S524](../bugs/S524.md), in a seed that had passed just after its first fix.

## Planted bugs

A whole run on 9603d4fe caught 655 of 670. Most of the 15 misses were rules that level 6 guards a second time, such as by the anchors, so their tests passed with one guard removed.
Each now has a test that isolates the rule, or a patch that removes both guards, and was then seen to be caught. The whole run was not repeated.

`make attacks` was stopped after 330 s on an idle machine, with 0fb169bc. Its flood of holds had passed, and its other three tests have no result.
`make evaluation` and `make soak` were not run. `make flow-control` fails: see [S401](../bugs/S401.md).
