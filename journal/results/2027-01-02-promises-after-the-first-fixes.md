# The promises, after the first fixes

An independent reviewer checked [the saved list](../../testing/black-box/PROMISES.md) with `testing/black-box/promises.py`, as the fixes to 2245b39e landed.
Every replica was a process of a release build, on one machine with 32 cores. The disks' images were in memory. Unless it says otherwise, a run under load had TLS,
an archive, pruning, and 3,000 transfers a second for two or three minutes.

**At 5866f00f, 114 of the 146 rows held, 23 are broken, and 9 were not checked.** From b67a727a on, no run lost an acknowledged payment, paid twice or gave a false `DATA_LOSS`.
The only wrong answers came from the old release, during upgrades. The check found three new bugs, [F1](../bugs/F1.md), [F2](../bugs/F2.md) and
[F3](../bugs/F3.md), and all three have fixes.

**Other work kept the load average between 50 and 390.** Many runs failed a limit on time, and those limits need checking again on a quiet machine. No run lasted ten minutes,
or came near the peak rate.

## Do the new checks catch the known bugs?

These ran on 2245b39e, with `lab.sh`. All but the last also broke *caps*, by C1.

| Seed | Settings | Broke | Bug |
|--:|---|---|---|
| 1 | `FIRST=astray`, with all three clients | *clients*. The fault was not made, by a mistake in the lab | C8 |
| 2 | `FIRST="brim crowd" STORE_DELAY=20ms` | *history*. The faults were too gentle to stop reads, and were made heavier | E2 or F1 |
| 3 | `FIRST=astray` | *losses*, *serving* | E1 |
| 4 | `FIRST="brim crowd"`, no archive | *reading*, under each | E5 |
| 5 | `FIRST=zeroed` | *durable*, and nine others | A2 |
| 6 | `FIRST=misdirected` | *durable*, and eight others | A1 |
| 7 | `FIRST=fork` | Nothing else. The copy's log was too short, so the real cluster now stops while the copy runs | |
| 8 | `FIRST=relay` | *expiry*, *receipts* | C18 |
| 9 | `FIRST=revive` | *durable*, and seven others | B1 |
| 10 | `STORE_DELAY=20ms CLIENTS=python` | *history*, *receipts*, *clients* | E2, C2 |
| 10 | The same with `ABANDON=0` and no client, as a control | *history* | F1 |
| 11 | `FIRST=fork` | *durable*, *losses*, and seven others | A4 |

The scripts in `checks/` caught A3 (`starts`); B3, B8, C4, C7 and E30 (`banks`); B1 and C8 (`restore`); E2 (`searches`); and C20 and E19 (`clocks`). The rest passed,
apart from one check of `archive` that was wrong: see [the last section](#changes-to-the-checker). The first runs of `banks`, `outage`, `ports` and `starts` stopped on a missing import.

## The runs on later commits

| Pass | Commit | Load | Passed | Failed |
|--:|---|---|---|---|
| 1 | 0f71d5d9 | 80 to 170 | | All four on *caps* (C1, not yet fixed): `local`, `lab-restore`, `lab-faults` (also C8), `lab-searches` (also F1, whose backlog left no time for the last proofs of *receipts*) |
| 2 | 8176cf5e | 65 to 80 | `restore` | `lab-strangers`: A4, not yet fixed. `upgrade`: a pause of 378 ms. `local` (a). `banks`: the script dropped a time's nanoseconds |
| 3 | b67a727a | 65 to 190 | 17 of 27 | `lab-full`: E5, and *history* (c). `clocks`: E19. `lab-searches`: F1. `lab-faults`: F2. `lab-strangers`: *history* (c). `local`: a closing look-up of 10,000 IDs ran out of time (c). `upgrade`: (b), and 826 ms. `aftermath`, `machines`, `tools` (d) |
| 4 | b9bfcbc9 | 55 to 120 | `lab-searches`, `aftermath`, `machines`, `tools` | `lab-faults`: `post` now needs `--sender`, which the traffic lacked. `local` (a) |
| 5 | b9bfcbc9 | 65 to 85 | `local` | `lab-faults`: F2. `upgrade`: 523 ms, and `bench` got no answer as it opened its accounts (c) |
| 6 | a473ae30 | 45 to 275 | 19 of 27 | `room`: F3. `lab-full`: E5. `clocks`: E19. `lab-clocks`, `lab-searches`, `lab-restore`: pauses of 10 to 22 s (c). `lab-restore` and `upgrade` outlasted their load (c). `local` (a) |
| 7 | 5866f00f | 65 to 390 | 17 of the 18 in `checks/` | `clocks`: E19. All seven of the lab: pauses of 10 to 32 s (c), and also E5 in `lab-full`, F2 in `lab-faults`, and (e) in `lab-restore`. `upgrade`: 5.6 s, and `bench` as before. `local`: every verdict held and all 105 falsifications were caught, but the reviewer deleted its directory before its last step |
| 8 | 5866f00f | 100 to 290 | `lab-faults`, `lab-mangled`, `lab-strangers`, `lab-searches`, `lab-restore` | `lab-full`: E5, and pauses of up to 23 s (c). `lab-clocks`: *history*, 11 s (c). `upgrade`: (b), and 461 ms |
| 9 | 79888ea7 | 75 to 150 | `lab-faults`, in which no client passed its deadline by over 192 ms. `room`, though F3 was a race, so that proves little | |

Pass 8 repeated pass 7's runs under load with the same seeds, three at a time instead of eight, to tell load from bugs. `lab-restore` and `outage` each end with a restore. Each `upgrade` goes
from 2245b39e, back, and forward again, and raises the level to 3.

Other runs were made only to diagnose. Three of the lab traced the Java client, at b9bfcbc9: two passed, and one showed F2, and pauses of 12 s (c). Seven shortened runs of `room` did not
show F3 again, and five more timed the horizon (d). One of the lab passed after the mending of (e).

- **(a) `tamper` lacked an entry to falsify.** The random requests had not met some rare refusal, which D2's new rule made likelier. In pass 6 it also missed a late expiry, because it had moved one from too near the end.
  Every record now begins by provoking those refusals, and the expiry is an early one.
- **(b) D2, in the old release.** A replica that was running 2245b39e showed a bank a refused payment from before its account was opened. That breaks *ordered*, and will in many upgrades from that release. All five cases were traced.
- **(c) Load, probably.** In passes 6 and 7, separate clusters stalled in the same minute. In the worst stalls of passes 7 and 8, the recorder itself sent as few as 3 and 33 of its 600 statuses in ten seconds. In `lab-clocks`, the links between sites
  pass through a process that competes for the processor too. That is evidence, and not proof. No upgrade has yet met its limit of 300 ms.
- **(d) The scripts.** `aftermath` waited 60 s for a horizon that takes about 60 s to move, at 2245b39e too. `machines` ran level 1 beside level 3, which is two releases apart. `tools` tripped over a new, short file.
- **(e) The checker.** As a replica was killed, Go's gRPC library ended 27 calls on its connection with a bare end of file. The checker took that for an undocumented error, and for a complete, empty feed.

## Every row

This is for 5866f00f: the runs under load of pass 8, and the rest of pass 7. *Held* means in those runs, and no more: the list says what its checks leave out. A row that an open bug breaks is given as broken,
even if no run here makes that bug's fault.

| | Result | Evidence |
|---|---|---|
| P1 | **broken** | Open: B30, B64. These runs do not show that: held in 13 runs |
| P2 | **broken** | Open: B40. These runs do not show that |
| P3 | held | 9 runs |
| P4 | held | `lab-faults`, `disks` |
| P5 | **broken** | Open: A32. These runs do not show that: held in 11 runs |
| P6 | held | `lab-faults`, `machines` |
| P7 | held | 9 runs |
| P8 | held | 9 runs |
| P9 | held | `disks` |
| P10 | held | 9 runs. The verdict that failed in `upgrade` concerns P78 alone (b) |
| P11 | held | 9 runs. The verdict that failed in `upgrade` concerns P78 alone (b) |
| P12 | held | 9 runs. The verdict that failed in `upgrade` concerns P78 alone (b) |
| P13 | **broken** | Pauses of 11 s or more in `lab-full` and `lab-clocks`, probably from load (c). It held in the other five runs of the lab, and in every script |
| P14 | held | `archive`, `inputs`, `restore` |
| P15 | held | 10 runs |
| P16 | held | 6 runs |
| P17 | held | 6 runs |
| P18 | held | 6 runs |
| P19 | held | `lab-full` |
| P20 | held | 10 runs |
| P21 | held | `disks` |
| P22 | held | 9 runs |
| P23 | held | `disks` |
| P24 | **broken** | Open: E9. These runs do not show that: held in `damage-archive`, `damage-none` |
| P25 | held | 9 runs |
| P26 | held | `lab-faults`, `lab-mangled` |
| P27 | held | `starts` |
| P28 | held | 10 runs |
| P29 | held | 10 runs |
| P30 | held | `disks` |
| P31 | held | `disks`, `tools` |
| P32 | held | `starts` |
| P33 | held | 9 runs |
| P34 | held | `damage-archive`, `damage-none` |
| P35 | held | 10 runs. The verdict that failed in `upgrade` concerns P78 alone (b) |
| P36 | held | `lab-faults`, `disks` |
| P37 | held | `lab-faults`, `disks` |
| P38 | held | `disks` |
| P39 | held | `disks` |
| P40 | held | `disks` |
| P41 | held | `disks` |
| P42 | held | `disks`, `tools` |
| P43 | held | `disks` |
| P44 | **broken** | Open: A30. These runs do not show that: held in `lab-strangers`, `starts` |
| P45 | held | `aftermath`, `starts`, `disks` |
| P46 | held | `starts` |
| P47 | **broken** | E5, in `lab-full`. Also open: A14, A32 |
| P48 | held | `damage-archive`, `damage-none` |
| P49 | held | 11 runs |
| P50 | held | 9 runs |
| P51 | held | `lab-faults`, `lab-full`, `room`, `growth` |
| P52 | **broken** | E5, in `lab-full` |
| P53 | held | `aftermath`, `tools` |
| P54 | held | `hangs`, `disks` |
| P55 | held | `starts` |
| P56 | not checked |  |
| P57 | held | 6 runs |
| P58 | **broken** | E19, in `clocks` |
| P59 | **broken** | E19, in `clocks` |
| P60 | held | `clocks` |
| P61 | held | 6 runs |
| P62 | held | 9 runs |
| P63 | held | 9 runs |
| P64 | held | 9 runs |
| P65 | held | 9 runs |
| P66 | held | 7 runs |
| P67 | held | 8 runs |
| P68 | held | 8 runs |
| P69 | held | 9 runs |
| P70 | held | 9 runs. The verdict that failed in `upgrade` concerns P78 alone (b) |
| P71 | held | `banks`, `tools` |
| P72 | held | `inputs`, `tools` |
| P73 | held | `local` |
| P74 | held | `inputs` |
| P75 | not checked |  |
| P76 | held | `ports` |
| P77 | held | 10 runs |
| P78 | **broken** | Only by the old release, in `upgrade` (b). Held in the other 9 runs |
| P79 | held | 9 runs. The verdict that failed in `upgrade` concerns P78 alone (b) |
| P80 | held | 8 runs |
| P81 | **broken** | Open: E44. These runs do not show that: held in `inputs`, `hangs` |
| P82 | held | `ports` |
| P83 | held | `machines` |
| P84 | not checked |  |
| P85 | held | `machines` |
| P86 | held | `ports` |
| P87 | held | `lab-faults`, `lab-strangers` |
| P88 | held | `lab-strangers` |
| P89 | **broken** | Pauses of 11 s or more in `lab-full` and `lab-clocks`, probably from load (c). It held in the other five runs of the lab, and in every script |
| P90 | **broken** | F3 broke it in pass 6, and was fixed later. Held in 7 runs |
| P91 | **broken** | F3 broke it in pass 6, and was fixed later. Held in `room`, `archive` |
| P92 | held | `machines` |
| P93 | held | `lab-faults`, `room`, `archive` |
| P94 | held | `archive` |
| P95 | held | `archive` |
| P96 | held | 7 runs |
| P97 | held | `restore`, `outage` |
| P98 | held | `lab-restore` |
| P99 | held | `restore`, `outage` |
| P100 | held | `restore`, `outage` |
| P101 | **broken** | Open: B64. These runs do not show that: held in `lab-restore`, `restore` |
| P102 | held | `restore`, `banks` |
| P103 | held | `restore` |
| P104 | held | 9 runs |
| P105 | held | 11 runs |
| P106 | held | `machines` |
| P107 | held | `banks` |
| P108 | held | `upgrade` |
| P109 | held | `upgrade`, `machines` |
| P110 | held | `upgrade`, `machines` |
| P111 | held | `lab-faults`, `restore` |
| P112 | **broken** | Open: C5. These runs do not show that: held in `lab-faults`, `aftermath`, `banks` |
| P113 | held | `banks` |
| P114 | held | `inputs`, `hangs` |
| P115 | held | `upgrade` |
| P116 | **broken** | F2 broke it in passes 3, 5 and 7, and was fixed later. Held in `lab-faults` |
| P117 | held | `lab-faults`, `banks` |
| P118 | **broken** | Open: B3, B33. These runs do not show that: held in `banks` |
| P119 | held | `restore` |
| P120 | held | `room` |
| P121 | held | `ports` |
| P122 | not checked |  |
| P123 | held | `banks` |
| P124 | held | `banks` |
| P125 | held | `lab-faults`, `banks` |
| P126 | not checked |  |
| P127 | held | `ports` |
| P128 | held | 9 runs. The verdict that failed in `upgrade` concerns P78 alone (b) |
| P129 | not checked |  |
| P130 | **broken** | Every upgrade paused for over 300 ms, probably from load (c) |
| P131 | **broken** | As worded. The fix of C13 found it false, and replaced it with a recipe, which no run here follows |
| P132 | not checked |  |
| P133 | held | 9 runs |
| P134 | held | `banks` |
| P135 | held | `banks` |
| P136 | not checked |  |
| P137 | held | `machines` |
| P138 | **broken** | Open: A31. These runs do not show that: held in `starts` |
| P139 | held | `banks` |
| P140 | held | `banks` |
| P141 | **broken** | Open: A30. These runs do not show that: held in `starts` |
| P142 | held | 9 runs |
| P143 | held | 9 runs |
| P144 | held | 6 runs |
| P145 | held | `lab-faults` |
| P146 | not checked |  |

## Changes to the checker

- **The expiry that `tamper` once missed.** A hold that was posted or voided left its deadline behind, to excuse an expiry that raced the post. If another hold then took the same ID and accounts, that deadline
  excused its second expiry. About one expiry in a thousand is of such a hold. The record of that run is gone, but `replay_test.go` shows the gap in the old checker, and no other was found.
- **A lapsed number** is now accepted for any request that never ran, and not only one that was skipped on purpose. In return, the move of the horizon must have been logged by the time of the answer, and not merely by the end.
- **A receipt that is not found** is judged by the order of writes as well as by clocks, and by that order alone if over two clocks were wrong. A proposed allowance of 30 s was not taken.
- **`make-room` flushes,** so that a power cut does not bring the filler back.
- **The exit of a replica beside a frozen store** is judged by its main thread. The kernel holds a thread that writes there, so the process cannot end.
- **In an upgrade,** caps are judged only once the holds from before the raise have closed, since level 2 keeps C1.
- **New:** the verdicts *reading*, *history*, *losses*, *caps* and *clients*; late expiries; the limit of 5 s for banks; and the repair of the store that lost data. *history* allows half of any hundred old reads to be refused,
  which is looser than P13 and P89.

## The check again, at 6faa074a

A second reviewer made all 27 runs once, six at a time, from seed 13752. Other work took the load average from 30 to 510. An earlier start was stopped within seconds, because the Python client was not installed.

**22 runs passed, and 5 failed.** No run that finished lost a payment, paid twice or gave a wrong answer. `upgrade` did not finish, so its record was not checked. No failure was rerun.

| Run | Failure | Diagnosis |
|---|---|---|
| `lab-full` | *reading*: all reads stopped for 16.2 s and 12.9 s, under `brim` and `crowd` | E5, which is open |
| `clocks` | A dated payment got no answer, and an overdue hold did not expire | E19, which is open |
| `lab-clocks` | *history*: reads of old entries stopped at three replicas, for 11.0 to 11.5 s that no fault excuses | **Not diagnosed.** The load was over 350, but this run failed in the same way in pass 8 |
| `lab-restore` | *reading* at replica 1, and *history* at replica 0: 10.7 s that no fault excuses | **Not diagnosed.** Each began with a power cut or a kill. The load was over 350 |
| `upgrade` | After all three rounds, `level raise` said that replica 5 was out of reach or lacked the level | **Not diagnosed.** That replica had rejoined on the new release 6 s before, and `status --wait` had passed. The script ignores a failed raise, so it went on to complain that the old binary started, which was right at level 2 |

By these runs alone, 93 rows held, 6 are broken (P13, P47, P52, P58, P59 and P89), 34 lack only `upgrade`, and 13 were not checked. These differ from the table above:

| Rows | Before | Now |
|---|---|---|
| P90, P91, P116 | broken, by F2 and F3 | held |
| P108, P115 | held | not checked, since only `upgrade` checks them |
| P130 | broken | Not checked. No upgrade has yet met its limit |
| P78 | broken, in `upgrade` | Held in the other runs. Nothing has changed the old release |
| P3, P7, P8, P10 to P12, P15, P20, P22, P28, P35, P49, P50, P62 to P65, P67, P69, P70, P77, P79, P104, P105, P109, P110, P128, P133, P142, P143 | held | Held, but without `upgrade` |

P131, and the rows that an open bug breaks, are still broken: no run shows those faults.

### The changes to the checkers, reviewed

- **As strict or stricter:** lapsed numbers, receipts that are not found, and the bare end of file. So are the enumerator's verdict (ee347651) and the restraint on damaged slots (bf81a185).
- **The main thread** is a fair thing to judge. The check does not show that the ports and the directory's lock are released.
- **Caps in an upgrade** are fairly exempt, but P67 holds only from level 3, and the guarantee does not say so.
- **_history_ is too loose** to show P13 and P89, which allow no refusal. Runs that passed had up to 28% of a hundred late retries refused with no excuse, and 23% of reads of old entries.
- **fcd933cd makes the simulator gentler,** so that a failing seed passes with no fix to the product. It is acceptable only while A12 stays open, with its expected failure.
- **8abeee89 adds a condition to the guarantee of rollback.** It is needed while the primary, and not `recover`, logs `Restored`. It lasts until *that disk* has applied the entry, which can be later than "until the cluster has started".

### Found by reading, and not reproduced

- **D17's fix partly reopens D5** (`crates/replica/src/request/screening.rs`, line 58). If the look-up of a retry fails, the request is logged without screening. It fails for a new request whose client is not in memory,
  once any client has left memory, if its first ID belongs to a pruned entry in the ID window. Every bank then waits for its look-ups.
- **E43's fix can write to the wrong directory** (`crates/server/src/directory_watch.rs`, line 36). Any intact `last-deny-list` makes the directory count as the replica's own. So another ledger's copy is replaced
  after 0.5 s if the lists differ, while the replica is on standby and before it refuses the directory. That breaks P42.
