# The promises, after the second fixes

An independent reviewer checked [the saved list](../../testing/black-box/PROMISES.md) at a407ea2a, and again as the next fixes landed. Every replica was a process of a release build, on one
machine with 32 cores, with its disk in memory. The load average was up to 280, from other work too, but the runs had priority over that work.

**No run lost an acknowledged payment or paid twice.** The only wrong answers came from 2245b39e, during upgrades. The check found four bugs:
[F4](../bugs/F4.md), [F5](../bugs/F5.md), F6 (below) and [F7](../bugs/F7.md). One of the three runs of ten minutes passed.
A second reviewer then made [the last run](#the-last-run), at 35ea52df.

## The runs

| Commit | Runs | Failed |
|---|---|---|
| a407ea2a | All 27 of the old check | `lab-full`: E5. `clocks`: E19. `upgrade`: (a), three times. Its longest pause was 196 ms |
| a407ea2a | The stricter *history*, applied to the seven records of the lab | `lab-searches`: F5 |
| a407ea2a | The new scripts, `hostile` twice | `recovery`: F4. `figures`: (b). The first drafts of `recipe` and `monitoring` failed by their own mistakes, the second twice |
| a407ea2a | The lab for 70 s, to try an upgrade and a restore in it | Every verdict held. `bench` exited with 5, since it does not check balances after a restore |
| 259a0f61 | Nine scripts, and the README's demo in a fresh clone | `recovery`: a race in its set-up, which came again in one of twelve runs. It passed four times once that was mended |
| 34330eb5 | `lab-full`, `lab-searches`, `clocks`, `retries` | `clocks`: what is left of E19. `retries`: F7, once it paid enough for the client to leave memory. It fails at 2245b39e too |
| af490521 | 19 scripts | `room`: the fix of E5 took room on disks of 80 MiB. That was fixed in a44d34f0 |
| f3b87e45 | 32 runs: all but `hostile`, `figures` and `readme` | `clocks`: what is left of E19. `retries`: F7. `upgrade`: (a), five times |

These had TLS, an archive, pruning, followers, abandoned searches, and about 200 faults of machines, networks and stores each.

| Ten minutes | Commit | Seed | Entries | Result |
|---|---|--:|--:|---|
| An upgrade from 2245b39e first; `astray`, `fork` and `relay`; all three clients | 259a0f61 | 101 | 4.4 million | **Failed.** *ordered*: (a), twice. *history*: F7 |
| `zeroed` and `misdirected` first, and a restore last; Python and Java; no `skew`, so that expiry is judged in real time | 34330eb5 | 102 | 2.8 million | **Failed.** *serving*, *reading* and *history*: (c) |
| 50,000 a second offered | af490521 | 103 | 33 million | **Passed** |

None had `brim`, `crowd` or `revive`, and the second had only the recorder's own followers. The third did not try the peak, since the machine was shared.

- **(a) D2, in the old release.** Each wrong look-up was answered by a replica that was running 2245b39e, and had a payment that was refused because an account did not exist yet. Most upgrades will fail so.
- **(b) F6: the budget for memory is too low.** A million accounts and 28 million entries in full batches took 838 MiB, and 850 at 2245b39e. [The documents](../../docs/performance.md#memory) gave 427, of a budget of 687.
  With a replica down, 110 million took 946 and 1,099 MiB, of about 850. Two other figures were missed. The typical p99 at the peak was 32 ms and not 26, on a machine that was not idle.
  A transfer took 97 bytes and not 86, of which about ten were files kept for reuse. The script now leaves those out, and has not been run since.
- **(c) The lab said too little of two faults.** Two replicas had lost their superblocks when two others were cut off for 15 s. P47 excuses that, but the lab does not tell the checker, and still does not.
  Later, 32 calls were refused by the two replicas at the far end of a cut link. The lab now marks those.

## What was left undiagnosed

- **The pauses of 11 s in `lab-clocks` and `lab-restore` came from a lack of processor time.** With the same seeds and only two cores each, both came back, at 10.9 and 14.2 s. Statuses then took up to seconds, TLS handshakes
  timed out, and the recorder missed three keys, which broke *receipts*. With priority and other seeds, the longest such pauses at a407ea2a were 2.3 and 0.6 s.
- **The raise that was refused** named replica 5, which was 3.3 s behind the others at that moment, by its log. A raise must be refused if a replica is silent.
- **The limit of 300 ms** was set on an idle machine, where pauses were under 100 ms. Both upgrades here met it, with 196 and 134 ms.
- **The refusals with no excuse** were F5. A burst of late retries that a replica has no jobs for is still refused, but as an overload.

## Every row

This is for f3b87e45, unless a row says otherwise. *Held* means in these runs, and no more.

| Rows | Result |
|---|---|
| P1, P101 | **Broken** by B30, which is open. These runs do not show it |
| P2 | **Broken** by B40, which is open. These runs do not show it |
| P13, P14 | **Broken** by F7, which was fixed after f3b87e45 |
| P44, P141 | **Broken** by A30, which is open. These runs do not show it |
| P47 | **Broken** by A14, which is open. These runs do not show it |
| P9, P24, P87 | **Broken** by B67, B68 and B69, which are open. These runs do not show it |
| P58, P59 | **Broken** by E19, which is open. `clocks` shows the first |
| P78 | **Broken** by the old release (a), and held in every other run |
| P81, P118, P138 | **Broken** by E44, B3 and A31, which are open. These runs do not show it |
| P131 | **Broken** as worded, for a payment that was refused. The recipe that replaced it held |
| P132 | **Broken** by D7 and D23, which are open. The four attacks of `hostile` held at a407ea2a, with a p99 of up to 44 ms |
| P146 | **Broken** at a407ea2a (b). The pauses and the rate of full batches held |
| P56 | Held at a407ea2a. A replica caught up on 107 million entries in 56 s, under 150,000 a second, and the worst second's p99 was 186 ms |
| P75, P84 | Held at a407ea2a |
| P136 | Partly checked. The demo held at 259a0f61. `readme.py`, which also runs `make test`, was not run |
| Every other row | Held. The verdict that failed in `upgrade` concerns P78 alone |

## Changes to the checker

- ***history* allows no refusal without an excuse,** where it allowed half. It also fails on any other call that blames an archive which is in reach, apart from searches.
- **A raise that fails** now fails `upgrade.sh`, and CI runs the checker's own tests.
- **With the fix of E19,** the model accepts an `AllowDates` of up to a day. It does not check that the clocks disagreed.

## A second reviewer's check of those changes

This reviewer wrote neither mendlog nor the checker, and read every change to `testing/black-box` since a407ea2a.

| Change | Verdict | Now |
|---|---|---|
| `severed` | Too loose. It excused any error, at the far end of a link from any replica | It excuses only an `UNAVAILABLE` that does not blame the archive, and only if the near end said that it was the primary |
| `figures.py` leaves out `recycled-…` | Right for the figure per transfer, but nothing bounded those files | They must fit in the 10 GB that sizing.md allows for a compaction's inputs. The script has still not been run since |
| The race in `recovery.py` | As strict as before | Its set-up failed once more on a busy machine: the primary had not written the payments, probably since it had resigned. Those two clusters now have a timeout of 1 s |
| The forked disk in `recovery.py` | Too loose. Any error passed, and since A30 it was the disk's addresses that were refused | Each refusal must give its reason, and the disk is tried again without its note of addresses |
| The 5 s in `monitoring.py` | Too loose. It was added after a failure, and any text but "Healthy" passed, even "Connecting" | The console must say "5 of 6 replicas in touch" after 3.2 s. Its own limit is 3 s, which no document gives |
| `LAST` ends the other faults early | It changed no saved run | It does so only with `mend`, which needs it |
| `AllowDates` | Too loose | It needs level 3, and may reach only ten minutes beyond a date that was sent. So the log's time must be 50 minutes slow |
| P52 | Stronger, since an exception has gone. No other promise's wording changed | |
| `aftermath.py` reads each replica's own missing blocks, and not its peers' gossip | Sound. All six still speak for themselves | |
| The rest | As strict as before, or stricter | |

**A limit of P47.** While only the links from the primary to one site are cut, that site's replicas answer `UNAVAILABLE`, and the other four serve. Nothing replaces the primary, so
by the design that lasts as long as the cut. The lab cuts a link for at most 6 s, so its limit of 10 s on a pause does not judge this.

The reviewer also added two excuses, each with a test of its bounds:

- **The pause in (c) is outside the promise.** The lab's log shows that replicas 0, 1 and 3 were among the four that took payments, so at least one of them had lost its superblock. With 2 and 5
  cut off, at most three disks in reach were not empty. Writes resumed 0.7 s after the cut ended. The lab now says which disks are `emptied` and which are `lacking` entries, until each has caught up.
- **The answers in (a) are listed apart,** if they are exactly what the rule of 2245b39e gives, and the replica ran that release throughout the call. P78 is then reported as broken by that release.

Four trials of these at f3b87e45 had no priority, at a load average of 100 to 160. The lab passed with `zeroed` and `misdirected` among network faults, and with an upgrade and a restore.
Two runs of `upgrade.sh` failed only by their pauses, of 363 and 428 ms. Four answers were listed apart, and no other was wrong.

## The last run

The second reviewer ran the check once at 35ea52df, with that stricter checker, at a load average of up to 200 and with priority. It left out `hostile`, `figures` and `readme`, which must run alone.
**31 of 32 runs passed, and there was no new bug.** `clocks` failed, by what is left of E19. The seven runs of the lab had seeds from 23748, and 5.6 million entries. Their longest pause in writes
with no excuse was 1.1 s. That of `upgrade` was 216 ms. No run of ten minutes was repeated.

These rows differ from [the table above](#every-row). The open bugs that it names still break their rows, though these runs do not show them.

| Rows | Result |
|---|---|
| P13, P14 | Held. F7 is fixed |
| P78 | Held in this release. 2245b39e gave seven wrong answers before its upgrade, each of them D2 |
| P1, P44, P141 | Also **broken** by A53, which is open. These runs do not show it |
| P47 | Also **broken** by A56, which is open. These runs do not show it |
| P100 | **Broken** by A61, which is open. These runs do not show it |
| P112 | **Broken** by C5, which is open. These runs do not show it |
| P132 | Also **broken** by D20, which is open. Not checked in this run |
| P56, P75, P84, P136, P146 | Not checked. So the fix of F6 has not been measured by `figures.py` |
| P130 | Partly checked: by `upgrade`, and not by `figures.py` |

No run of the lab happened to log an `AllowDates`. So one more record was made, of 40 s, in which four replicas started with two clocks two hours slow, and the other two joined halfway.
It had one such entry and 24,532 dated payments, and every verdict that needs no list of faults held.
