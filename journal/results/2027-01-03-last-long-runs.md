# The last long runs

## Fresh seeds

69,374 ran, on five commits, and 13 failed. **The counts that were asked for were not reached,** which were 50,000 with six replicas, 10,000 of each other kind,
20,000 of the operator's steps, and 200,000 on the final code. There were 30,875 with six replicas and 12,624 of the operator's steps.
The last two seeds below failed in the last few minutes of running, so more seeds would probably find more.

| Commit | Kind | Seed | What it showed | Now |
|---|---|--:|---|---|
| 6af1c424 | operator | 721000070000127 | The checker took a plan that kept the whole real log for a copy's | The checker is mended, and was reviewed |
| 7c338aa6 | three | 723000020000209, 723000020001478 | A stall, [E114](../bugs/E114.md) | Fixed |
| 7c338aa6 | three | 723000020000826 | A stall, [E115](../bugs/E115.md) | Partly fixed; the seed passes |
| 7c338aa6 | three | 723000020001414 | A stall, [E117](../bugs/E117.md) | Open |
| 7c338aa6, 24724991, 2f3fc728 | one | 723000030001176, 724000030000488, 725000030000436 | Reads stop, [E116](../bugs/E116.md) | Open |
| 7c338aa6 | six | 723000000006317 | The simulator miscounted empty disks, [A176](../bugs/A176.md) | The count is mended, and was reviewed |
| 24724991 | six | 724000000002879 | A stall, [A177](../bugs/A177.md) | Open; random runs now avoid it |
| 2f3fc728 | six | 725000000002470 | A stall, [A178](../bugs/A178.md) | Open |
| 2f3fc728 | disasters | 725000040001167 | A replica counted as empty when the simulator did not expect it, [A179](../bugs/A179.md) | Open |
| 2f3fc728 | six | 725000000006486 | Reads stop, [E119](../bugs/E119.md) | Open |

Each run was stopped when there was a newer commit, so a range has gaps. One seed of `operator` runs three tests.

| Commit | Kind | First seed | Last seed | Seeds | Failed | Core-seconds each |
|---|---|--:|--:|--:|--:|--:|
| 6af1c424 | six | 721000000000000 | 721000000007399 | 7,350 | 0 | 1.27 |
| 6af1c424 | five | 721000010000000 | 721000010001524 | 1,525 | 0 | 1.07 |
| 6af1c424 | three | 721000020000000 | 721000020001524 | 1,525 | 0 | 0.64 |
| 6af1c424 | one | 721000030000000 | 721000030001549 | 1,550 | 0 | 0.24 |
| 6af1c424 | disasters | 721000040000000 | 721000040001549 | 1,550 | 0 | 0.30 |
| 6af1c424 | operator | 721000070000000 | 721000070003074 | 3,075 | 1 | 1.54 |
| ac1e7fbf | six | 722000000000000 | 722000000001449 | 1,400 | 0 | 1.24 |
| ac1e7fbf | five | 722000010000000 | 722000010000324 | 300 | 0 | 1.02 |
| ac1e7fbf | three | 722000020000000 | 722000020000349 | 350 | 0 | 0.69 |
| ac1e7fbf | one | 722000030000000 | 722000030000349 | 350 | 0 | 0.22 |
| ac1e7fbf | disasters | 722000040000000 | 722000040000349 | 350 | 0 | 0.32 |
| ac1e7fbf | operator | 722000070000000 | 722000070000649 | 650 | 0 | 1.75 |
| 7c338aa6 | six | 723000000000000 | 723000000007374 | 7,375 | 1 | 1.28 |
| 7c338aa6 | five | 723000010000000 | 723000010001499 | 1,500 | 0 | 1.01 |
| 7c338aa6 | three | 723000020000000 | 723000020001524 | 1,525 | 4 | 0.58 |
| 7c338aa6 | one | 723000030000000 | 723000030001524 | 1,525 | 1 | 0.23 |
| 7c338aa6 | disasters | 723000040000000 | 723000040001524 | 1,525 | 0 | 0.34 |
| 7c338aa6 | operator | 723000070000000 | 723000070003024 | 3,008 | 0 | 1.55 |
| 24724991 | six | 724000000000000 | 724000000008199 | 8,150 | 1 | 1.30 |
| 24724991 | five | 724000010000000 | 724000010001649 | 1,650 | 0 | 0.99 |
| 24724991 | three | 724000020000000 | 724000020001674 | 1,675 | 0 | 0.63 |
| 24724991 | one | 724000030000000 | 724000030001724 | 1,725 | 1 | 0.24 |
| 24724991 | disasters | 724000040000000 | 724000040001699 | 1,700 | 0 | 0.33 |
| 24724991 | operator | 724000070000000 | 724000070003149 | 3,150 | 0 | 1.81 |
| 2f3fc728 | six | 725000000000000 | 725000000006699 | 6,600 | 2 | 1.26 |
| 2f3fc728 | five | 725000010000000 | 725000010001374 | 1,375 | 0 | 1.04 |
| 2f3fc728 | three | 725000020000000 | 725000020001374 | 1,375 | 0 | 0.60 |
| 2f3fc728 | one | 725000030000000 | 725000030001399 | 1,400 | 1 | 0.23 |
| 2f3fc728 | disasters | 725000040000000 | 725000040001399 | 1,400 | 1 | 0.33 |
| 2f3fc728 | operator | 725000070000000 | 725000070002774 | 2,741 | 0 | 1.75 |

After [F11](../bugs/F11.md)'s fix, 5,075 more ran at 11c88426, from 726000000000000, and none failed: 2,475 `six`, 550 `three`, 575 `one`, 575 `disasters` and 900 `operator`.

## Other runs

| Run | Commit | Result |
|---|---|---|
| `make evaluation` | 2f3fc728 | Exactly [the documented counts](../../docs/design/testing.md#pars-experiments), and no wrong case |
| `make enumeration` | 6af1c424 | Passed, in 76 core-minutes. It was not run on later fixes |
| `make soak` | 24724991 | Passed. An earlier start ended at once, because its data directory did not exist |
| `make attacks`, on an idle machine | ae30531e | 41 of 42 rows passed. `idle_connections` failed: see [D27](../bugs/D27.md). The whole of it was not run again |
| Six rows of `make attacks`, on an idle machine | 11c88426 | `idle_connections` **failed** again ([D28](../bugs/D28.md)). `silent_sockets` (a p99 of 16 ms), `hold_flood` (36), `unfinished_handshakes` and two floods of hellos passed |
| The tests of D28 and F12, once each on an idle machine | 54464981 | Neither showed its bug |
| CI | 43d289c7, 9d73df97 | Passed |
| CI, beside the check of the promises, at a load of 190 | 338235bb | **Failed** two tests. One showed [E118](../bugs/E118.md). In the other, `each_identity_may_make_its_own_calls_and_no_others`, a handshake took over the 5 s allowed, probably for want of a processor |

A last run of `make planted-bugs`, at 338235bb, was stopped before its first result, to leave the processors to CI. See [the earlier ones](2027-01-02-planted-bugs.md).
