# Long runs of the simulator

**The counts that were asked for were not reached:** 50,000 fresh seeds with six replicas, 10,000 each with one, three, five and `--disasters`, and 20,000 of the
operator's steps. The runs had only the idle time of one busy 32-core machine, which was one to four cores. Those counts take about 24 core-hours.

## Failures

| Commit | Kind | Seed | What happened | Bug |
|---|---|--:|---|---|
| 53f35f62 | Five replicas | 713000010000499 | No view formed beside an empty replica | [A145](../bugs/A145.md), [A146](../bugs/A146.md), and their sibling [A148](../bugs/A148.md) |
| a746ab25 | Three replicas | 714000020000026 | No view formed after one change of addresses | [A147](../bugs/A147.md) |
| a746ab25 | The operator's steps | 714000070000185 | A restore to a position lost an acknowledged payment with no warning. It fails at 8f46f221 too | [B90](../bugs/B90.md) |

All are fixed, each with a scripted test that failed without its fix. The three seeds now pass, which proves little, since any change moves what a seed does.

## The evaluation and the enumeration

At 805e6ff2 the evaluation gave exactly [the documented counts](../../docs/design/testing.md#pars-experiments), with no wrong case. The enumeration of three faults
**did not finish** there: it was stopped after about 30 core-minutes, before it had printed a result. An earlier start of both, at 21747893, was stopped within three minutes.

## Every run

All are release builds. Seeds ran in chunks of 25, and each run was stopped when there was a newer commit, so a range has gaps where chunks were unfinished.
One seed of `operator` runs all three tests of `crates/sim/tests/cluster/operator_steps.rs`. `disasters` has six replicas, and `disasters3` and `disasters5` have three and five.
21747893 is 805e6ff2 before it was rebased on other fixes.

| Commit | Kind | First seed | Last seed | Seeds | Failed | Core-seconds each |
|---|---|--:|--:|--:|--:|--:|
| 8f46f221 | six | 710000000000000 | 710000000002199 | 2,175 | 0 | 1.04 |
| 8f46f221 | five | 710000010000000 | 710000010000449 | 450 | 0 | 0.86 |
| 8f46f221 | three | 710000020000000 | 710000020000474 | 475 | 0 | 0.52 |
| 8f46f221 | one | 710000030000000 | 710000030000499 | 500 | 0 | 0.21 |
| 8f46f221 | disasters | 710000040000000 | 710000040000499 | 500 | 0 | 0.27 |
| 8f46f221 | six | 711000000000000 | 711000000002649 | 2,650 | 0 | 0.89 |
| 8f46f221 | five | 711000010000000 | 711000010000549 | 550 | 0 | 0.76 |
| 8f46f221 | three | 711000020000000 | 711000020000574 | 575 | 0 | 0.46 |
| 8f46f221 | one | 711000030000000 | 711000030000574 | 575 | 0 | 0.19 |
| 8f46f221 | disasters | 711000040000000 | 711000040000574 | 575 | 0 | 0.23 |
| 8f46f221 | operator | 711000070000000 | 711000070001149 | 1,141 | 0 | 1.01 |
| 8f46f221 | six | 712000000000000 | 712000000000724 | 700 | 0 | 0.88 |
| 8f46f221 | five | 712000010000000 | 712000010000349 | 350 | 0 | 0.73 |
| 8f46f221 | three | 712000020000000 | 712000020000424 | 425 | 0 | 0.48 |
| 8f46f221 | one | 712000030000000 | 712000030000424 | 425 | 0 | 0.18 |
| 8f46f221 | disasters | 712000040000000 | 712000040000449 | 450 | 0 | 0.25 |
| 8f46f221 | disasters3 | 712000050000000 | 712000050000149 | 150 | 0 | 0.11 |
| 8f46f221 | disasters5 | 712000060000000 | 712000060000149 | 150 | 0 | 0.18 |
| 8f46f221 | operator | 712000070000000 | 712000070000349 | 333 | 0 | 1.04 |
| 53f35f62 | six | 713000000000000 | 713000000001699 | 1,700 | 0 | 1.26 |
| 53f35f62 | five | 713000010000000 | 713000010000699 | 700 | 1 | 1.01 |
| 53f35f62 | three | 713000020000000 | 713000020000724 | 725 | 0 | 0.63 |
| 53f35f62 | one | 713000030000000 | 713000030000749 | 750 | 0 | 0.25 |
| 53f35f62 | disasters | 713000040000000 | 713000040000749 | 750 | 0 | 0.29 |
| 53f35f62 | disasters3 | 713000050000000 | 713000050000174 | 175 | 0 | 0.12 |
| 53f35f62 | disasters5 | 713000060000000 | 713000060000174 | 175 | 0 | 0.20 |
| 53f35f62 | operator | 713000070000000 | 713000070000749 | 741 | 0 | 1.36 |
| a746ab25 | six | 714000000000000 | 714000000001474 | 1,450 | 0 | 1.28 |
| a746ab25 | five | 714000010000000 | 714000010000624 | 625 | 0 | 1.01 |
| a746ab25 | three | 714000020000000 | 714000020000674 | 675 | 1 | 0.56 |
| a746ab25 | one | 714000030000000 | 714000030000474 | 475 | 0 | 0.24 |
| a746ab25 | disasters | 714000040000000 | 714000040000699 | 700 | 0 | 0.29 |
| a746ab25 | disasters3 | 714000050000000 | 714000050000149 | 150 | 0 | 0.11 |
| a746ab25 | disasters5 | 714000060000000 | 714000060000149 | 150 | 0 | 0.18 |
| a746ab25 | operator | 714000070000000 | 714000070000474 | 475 | 1 | 1.35 |
| 21747893 | six | 715000000000075 | 715000000000099 | 25 | 0 | 1.16 |
| 21747893 | five | 715000010000000 | 715000010000024 | 25 | 0 | 1.10 |
| 21747893 | three | 715000020000000 | 715000020000074 | 75 | 0 | 0.49 |
| 21747893 | one | 715000030000000 | 715000030000074 | 75 | 0 | 0.22 |
| 21747893 | disasters | 715000040000000 | 715000040000074 | 75 | 0 | 0.26 |
| 21747893 | disasters3 | 715000050000000 | 715000050000024 | 25 | 0 | 0.09 |
| 21747893 | disasters5 | 715000060000000 | 715000060000024 | 25 | 0 | 0.24 |
| 21747893 | operator | 715000070000000 | 715000070000099 | 100 | 0 | 1.44 |
| 21747893 | one | 716000030000000 | 716000030000024 | 25 | 0 | 0.24 |
| 21747893 | disasters | 716000040000000 | 716000040000024 | 25 | 0 | 0.29 |
| 21747893 | disasters3 | 716000050000000 | 716000050000024 | 25 | 0 | 0.12 |
| 21747893 | disasters5 | 716000060000000 | 716000060000024 | 25 | 0 | 0.15 |
| 21747893 | operator | 716000070000000 | 716000070000024 | 8 | 0 | 1.46 |
| 805e6ff2 | six | 718000000000000 | 718000000000249 | 250 | 0 | 1.23 |
| 805e6ff2 | five | 718000010000000 | 718000010000149 | 150 | 0 | 1.06 |
| 805e6ff2 | three | 718000020000000 | 718000020000149 | 150 | 0 | 0.72 |
| 805e6ff2 | one | 718000030000000 | 718000030000099 | 100 | 0 | 0.22 |
| 805e6ff2 | disasters | 718000040000000 | 718000040000124 | 125 | 0 | 0.33 |
| 805e6ff2 | disasters3 | 718000050000000 | 718000050000024 | 25 | 0 | 0.12 |
| 805e6ff2 | disasters5 | 718000060000000 | 718000060000024 | 25 | 0 | 0.22 |
| 805e6ff2 | operator | 718000070000000 | 718000070000174 | 175 | 0 | 1.61 |
| c46d3506 | six | 719000000000000 | 719000000000549 | 550 | 0 | 1.27 |
| c46d3506 | five | 719000010000000 | 719000010000299 | 300 | 0 | 1.05 |
| c46d3506 | three | 719000020000000 | 719000020000324 | 325 | 0 | 0.60 |
| c46d3506 | one | 719000030000000 | 719000030000174 | 175 | 0 | 0.21 |
| c46d3506 | disasters | 719000040000000 | 719000040000249 | 250 | 0 | 0.34 |
| c46d3506 | operator | 719000070000000 | 719000070000324 | 325 | 0 | 1.37 |

In all, 27,023 seeds ran, 1,925 of them at the last commit: 9,500 `six`, 3,150 `five`, 3,425 `three`, 3,100 `one`, 3,450 `disasters`, 3,298 `operator`, 550 `disasters3`, 550 `disasters5`.

## After every commit began to be recorded

8,700 more ran with [A53](../bugs/A53.md)'s last fix, and none failed. They lack only the fixes of B85 and A165.

| Commit | Kind | First seed | Last seed | Seeds | Failed | Core-seconds each |
|---|---|--:|--:|--:|--:|--:|
| d386b5d3 | six | 720000000000000 | 720000000004049 | 4,025 | 0 | 1.25 |
| d386b5d3 | five | 720000010000000 | 720000010000849 | 850 | 0 | 0.97 |
| d386b5d3 | three | 720000020000000 | 720000020000849 | 850 | 0 | 0.59 |
| d386b5d3 | one | 720000030000000 | 720000030000449 | 450 | 0 | 0.23 |
| d386b5d3 | disasters | 720000040000000 | 720000040000849 | 850 | 0 | 0.30 |
| d386b5d3 | operator | 720000070000000 | 720000070001674 | 1,675 | 0 | 1.68 |
