# The promises, after the last fixes

A reviewer who wrote none of mendlog checked [the saved list](../../testing/black-box/PROMISES.md) at 2f3fc728. The product then changed only by [two later fixes](#after-two-later-fixes).
Every replica was a process of a release build, on one machine with 32 cores. The runs were side by side, with about 190 runnable threads on average, so they confirm no figure for speed.
No check, limit, workload or seed was changed, and each run in the table was made once.

**No run lost an acknowledged payment or paid twice.** The only wrong answers came from 2245b39e before its upgrade, by [D2](../bugs/D2.md).
**Two of the three runs of ten minutes failed:** one by a new bug, [F11](../bugs/F11.md), and one by [A14](../bugs/A14.md).

## The runs

| Runs | Result |
|---|---|
| 33 of `promises.py`: all but `hostile`, `figures` and `readme`. Seeds from 15321, and 6.1 million entries in the lab | Passed, with [one long pause](#a-pause-of-67-s-in-lab-clocks). `clocks` reports E19 as a limit |
| Ten minutes at 150,000 a second: seed 201, 177 faults, 92.0 million entries. This was at 24724991; only `recover`, `restore` and the simulator changed later | **Failed** *repaired*. The other 17 verdicts held |
| Ten minutes with an upgrade first: seed 202, 194 faults, 4.9 million entries | **Failed** *serving*, *reading* and *history*. The other 16 held |
| Ten minutes with a restore last: seed 203, 169 faults, 4.0 million entries | Passed |
| The audit's eleven scenarios, `faults` and `payments` | Passed |
| The reviews' 121 scripts | 103 passed, **2 failed, and 16 could not set up** |
| 20 mended copies of those scripts | Passed |

The runs of ten minutes had [the same settings as before](2027-01-02-promises-third-check.md#three-runs-of-ten-minutes). **Not run here:** `figures` and `readme`. `hostile` ran later, once, on an idle machine at 11c88426, and **failed** ([F12](../bugs/F12.md)).

## The peak: a store was not filled again

One store was emptied a minute before the load ended. Nearly ten minutes later, 99 of its 151 epochs still lacked their tables, and three more had other damage. The scrub was mending it, at its usual pace.
The other store was whole, and replayed to the last entry. The simulator shows how this can happen, and that the status calls such a store verified: see [F11](../bugs/F11.md).
The longest pause in writes with no excuse was 1.9 s.

## The upgrade: A14 again

`fork` copied the disks 83 ms after all six had been muted, so the real cluster had committed nothing since the copy. Five real replicas waited beside the copy's disk, named it in their logs, and served once it was stopped.
Writes paused for 41.8 s, of which 12.5 had no excuse, against a limit of 10. No other pause in writes had more than 1.1 s without an excuse. Whether this seed meets A14 is a race: it did in the third check, and not in the fourth.
One `rot` fault in that pause found its store empty, and so did nothing.

## A pause of 6.7 s in `lab-clocks`

With seed 15327, only four replicas were up, two of them with fast clocks, so holds were refused, as P59 allows. The checker then counted 6.7 s with no write answered and no excuse, against a limit of 10.
That pause began 1.2 s after the recorder stopped making new requests, and ended at the same moment as the pause in holds, when the other two started. So probably only requests with holds were still waiting,
and the checker took them for all writes. That is inferred from the times, since a run that passes keeps no record. No other run of the lab among the 33 had such a pause of over 1.5 s.

## The reviews' scripts

| Scripts | What happened |
|---|---|
| E19 | **Failed,** for what is left of [E19](../bugs/E19.md). A copy in which real time passes, passed |
| D4 | **Failed,** as before: it extrapolates from a rate limit, which is not what the fix changed. Its mended copy passed |
| 14: A1 (four), A10, A11, B1 (two), B4, B10, B12, B21, C5 and C17 | A fix has broken the set-up, as before. Each mended copy passed |
| B15, and one of three for E2 | The set-up ran out of time, on the busy machine. Neither has a mended copy |

To diagnose the last two, a copy of each that only prints more was run once, and passed. B15's set-up took 24 s of its 100, and E2's pruned 1.8 million entries where it needs one million. So a lack of processor time is likely, and not proved.

## Every row

*Held* means in these runs, and no more. A bug in [the known issues](../../docs/limitations.md) breaks its row whether or not a run shows it. Those that a run showed are in bold.

| Rows | Result |
|---|---|
| P1 | Broken by A30, A31, A163, B30 and B40 |
| P2, P101 | Broken by B30 and B40 |
| P13 | Broken by F10, and during the pause of **A14** |
| P22 | Broken by B73 |
| P24 | Broken by B69 and E116 |
| P25 | Broken by E73 |
| P44 | Broken by A30, A163 and A182 |
| P47 | Broken by **A14**, A56, A177, A181, B73, E73 and E117 |
| P52 | Broken by A164, E75 and E116 |
| P55 | Broken by A56 |
| P58, P59 | Broken by **E19**. The runs show only P58 |
| P78 | Held in this release. Broken by **2245b39e** before its upgrade |
| P81 | Broken by E44 |
| P87 | Broken by B69 and E117 |
| P89 | Broken by E74 and F10, and during the pause of **A14** |
| P93, P120 | Broken by **F11**. Only the simulator shows P120 |
| P108 | Broken by A193 |
| P118 | Broken by B3 |
| P131 | Broken as worded, for a payment that was refused. The recipe that replaced it held |
| P138 | Broken by A31 and E115 |
| P141 | Broken by A30 and A163 |
| P146 | Its sizes held. Its latencies and rates are broken by A170, A171, A180 and [the cost of the fixes](2027-01-02-cost-of-the-round.md), and were not measured here |
| P130 | Held in `upgrade`, whose longest pause in writes was 120 ms. The rolling restart of `figures` was not checked |
| P56, P136 | Not checked |
| P75, P84 | Held, in `hostile` at 11c88426 |
| P132 | **Broken** by [F12](../bugs/F12.md) and [D28](../bugs/D28.md) |
| Every other row | Held. Until a ledger is raised to level 3, it also has the bugs that the known issues begin with |

## After two later fixes

[E118](../bugs/E118.md) and part of [F11](../bugs/F11.md) were fixed after the runs above. Another reviewer, who wrote none of mendlog, then made eight runs of `promises.py` once each, on a release build of 11c88426.
**All eight passed:** `lab-faults` (seed 17124, which empties a store), `lab-restore`, `lab-full`, `damage-archive`, `archive`, `restore`, `starts` and `outage`.
The other runs were not repeated, nor were the ten minutes at the peak that showed F11.

The reviewer also changed the stores under six running replicas, with the tiny geometry and about 600,000 entries:

| Fault | Result |
|---|---|
| One store's identity is deleted, and its older objects 11 s later, with an epoch's worth of payments between | `archive verify` failed, and passed 11 s later. Pruning reached 470,008 |
| One store's identity is damaged | Both stores verified. Pruning reached 310,005 |
| The two stores are swapped | Both stores verified. Pruning passed the last payment made before the swap |
| Archived entries are deleted from both stores, the loss is accepted, and one identity is deleted | Pruning passed the last earlier payment after 28 s. Writes had not stopped in the 25 s before the loss was accepted; that was not looked into |

No acknowledged payment was missing in the first three, and the fourth was not checked for that. The first two missed the script's own target, which was to prune within 30 s past the last payment before the script's final load.
The target proved too strict for the second: the same load stopped at 310,005 with no fault, and also at 2f3fc728. The first had no such control.
