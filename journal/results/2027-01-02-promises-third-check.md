# The promises, checked a third time

A reviewer who wrote none of mendlog checked [the saved list](../../testing/black-box/PROMISES.md) at 8f46f221, and again at 6d6d6e2e, which has the first of the next fixes.
Another repeated it [after the last fixes](#after-the-last-fixes), at 64d06ca5, where every commit is recorded first.
Every replica was a process of a release build without link-time optimization, on one machine with 32 cores, with its disk in memory. Other work kept every core busy, with 130 to 160 runnable
threads on average, but these runs had priority over it. During the runs under load, the host never took more than 1% of the processors.

**No run lost an acknowledged payment or paid twice.** The only wrong answers came from 2245b39e before its upgrade, and each was [D2](../bugs/D2.md).
**Two of the three runs of ten minutes passed,** and the third met [A14](../bugs/A14.md). The check found three bugs: [F8](../bugs/F8.md), [F9](../bugs/F9.md) and [F10](../bugs/F10.md).
No run in the tables was repeated on the same commit, and no script was changed before it ran.

## The runs

| Commit | Runs | Failed |
|---|---|---|
| 8f46f221 | 32: all but `hostile`, `figures` and `readme`. Seeds from 28375, and 5.2 million entries in the lab | `clocks`: (a) |
| 8f46f221 | `hostile` | None. The honest bank's p99 was 42 ms beside three million holds, and at most 12 ms otherwise |
| 8f46f221 | `figures` | (b) and (c) |
| 6d6d6e2e | The same 32. Seeds from 779, and 5.7 million entries in the lab | `clocks`: (a). `upgrade`: (d) |
| 6d6d6e2e | `mendlog demo` | None |

- **(a) What is left of [E19](../bugs/E19.md).** The script only sets clocks, so the replicas cannot tell its two slow clocks from two fast ones. That row was replaced before 64d06ca5.
- **(b) Latency was not met, on a machine with no idle core.** At 150,000 a second the p50 was 25 ms and the typical p99 161, against 10 and 26. That neither confirms nor refutes the documents.
  On a less busy machine the typical p99 [was 32](2027-01-02-promises-after-the-second-fixes.md#the-runs), which missed too.
- **(c) F9.** A transfer took 88 bytes of disk, where the documents gave 86. They had left out its date.
- **(d) A pause of 316 ms, against 300, before the upgrade began.** All six still ran 2245b39e, and the recorder was setting up, with one write at a time. That was its first call as a bank, which got no answer
  from one replica in 250 ms, and then got one from another in 65. `bench` was opening 900 connections then, which is the likely cause. The longest pause in the upgrade itself was 104 ms, and 102 at 8f46f221.

The other figures held. The primary's death paused writes for 59 ms, and a rolling restart for 29. Full batches ran at 1.2 to 1.5 million a second, in 856 MiB of a budget of 902, which confirms the fix of [F6](../bugs/F6.md).
A replica fetched 110 million entries in 64 s under the peak load. The worst second's p99 was then 967 ms, so P56 held only just.

## After the last fixes

The machine was as busy as before, and the host took at most 3%. `hostile`, `figures`, `readme` and the runs of ten minutes were not repeated, so **no figure for speed is confirmed at these commits.**

| Commit | Runs | Failed |
|---|---|---|
| 64d06ca5 | The same 32, and `sizes`. 5.8 million entries in the lab | `upgrade`: (e). `room`: (f) |
| 64d06ca5 | The audit's eleven scenarios, `faults` and `payments` | None |
| 64d06ca5 | The reviews' 121 scripts | 17: (g) |
| 512effd2 | Eight that use the archive, after [B85](../bugs/B85.md): `lab-strangers`, `lab-restore`, `damage-archive`, `archive`, `restore`, `outage`, `starts` and `recovery` | `lab-strangers`: F10 |

- **(e) A pause of 378 ms, against 300, before the upgrade began.** As in (d), all six ran 2245b39e, and it was the recorder's first call as a bank. The longest pause in the upgrade itself was 148 ms, when a primary was killed.
- **(f) A read on full disks got no answer in 5 s.** The run kept no logs, so this cause is likely and not proved. A replica's own writes can use up a reserve of 16 MiB. It then falls behind, and refuses
  each read after 4 s. The script picks replicas at random, so two such picks fail it. That state arose in 2 of 82 more outages, and in 2 of 72 at 38ae56bd, before commits were recorded. At least four replicas answered in those,
  and in 95 where three to six disks were filled on purpose. With two such replicas, 30 reads by the command line took at most 0.52 s.
- **(g)** One fails for E19, as before. Twelve pass only as mended copies: the same eleven as before, and one for A1. Three more for A1 expect a payment to write one superblock, and it now writes two.
  A copy that damages both passes all three, and fails all three at 2245b39e. Nobody else has checked that copy. One for E2 did not prune a million entries in its set-up, beside this reviewer's other work.
  A copy that only prints more got past that and passed, so a lack of processor time is likely and not proved.

The new row for P58 in `clocks` is sound. It fails at 8f46f221, and the case that it replaced is still made, and reported as a limit.

## Three runs of ten minutes

These were at 8f46f221, each made once with `lab.sh`. All had `TLS=1 ARCHIVE=1 DURATION=600 RESERVE_MIB=32`, abandoned searches, and every random fault of machines, networks and stores. All had

    FIRST="fork astray relay zeroed misdirected brim crowd strand damage wipe old stall crawl fill freeze kill power mislead skew"

| Run | Seed | Other settings | Faults | Entries | Longest pause in writes with no excuse | Result |
|---|--:|---|--:|--:|--:|---|
| 150,000 a second | 201 | `RATE=10000 SINGLES=140000 GEOMETRY=small DISK=3G STORE_DISK=16G`, and `bench` with `--batch 20 --banks 100 --followers 20` | 183 | 93.2 million | 2.4 s | **Passed** |
| An upgrade from 2245b39e first | 202 | `RATE=3000 SINGLES=2000`, all three clients, and `bench` with `--followers 50` | 193 | 4.6 million | 11.5 s | **Failed** |
| A restore last | 203 | `RATE=3000 LAST="mend revive mend restore"`, and all three clients | 175 | 3.9 million | 1.4 s | **Passed** |

`bench` also had `--holds 0.3 --first-bank 1000`. The first run took 24 minutes with its check, and about 85 GB of memory with its disks. In that run the recorder sent 6.5 million of the entries, and
`bench` checked its own answers for most of the rest. The model replayed them all.

**The upgrade broke *serving*, *reading* and *history*, all in one pause, by A14.** The first network fault cut all six apart 50 ms before `fork` copied their disks, and lasted until after they were killed.
So the real cluster had committed nothing since the copy was made. Five real replicas then waited beside the copy's disk, named it in their logs, and served as soon as it was stopped. A lack of
processor time had no part in it. Every other verdict held, and no other pause in writes had more than 1.3 s without an excuse. The same seed draws the same two faults, so it will probably fail again.

Only the last run had `revive` and `restore`. It had only the recorder's own followers, since `bench` gives no verdict across a restore. With `skew`, expiry is judged by the log's times alone, and
pauses in holds are not judged. Six of the shorter runs of the lab judge both.

## The checker's excuses

This reviewer read the excuses that were added after the last runs of ten minutes.

| Excuse | Verdict |
|---|---|
| `LEGACY` | Sound. The whole answer must equal what the old rule gives, and the replica must have run 2245b39e from the call's start to its end. A start is noted before it is made, so no answer of the new release can pass |
| `emptied`, `lacking` | Sound, and within P47. But they end only when the replica itself says that it has caught up, as `behind` does. So a slow one extends its own excuse, and only *convergent* bounds that |
| `severed` | A little loose. It asks that the primary be struck by some fault, and not that the cut link be the primary's. It excused six calls in the three runs, all in the first |

The pauses in writes of the three runs were judged again without `emptied`, `lacking` and `behind`. The longest were the same, so neither pass depends on those.

*history* judges a late retry only if no fault in the last 5 s excuses it. With this many faults that left 2,500 to 3,300 in each run, of about 18,000. Every answer that was given is still compared with the log.

## The primary that was replaced when a load ended

No run of the lab or of `upgrade.sh` at 8f46f221 changed its primary when its load ended, and nor did 17 bursts of full batches. But timing every `madvise` showed a long job on the thread that sends heartbeats:
it returned the whole process's free memory to the system. That is F8.

| | Bursts | Times that this thread spent over 15 ms so | Longest | Most memory at once |
|---|--:|--:|--:|--:|
| 8f46f221, with priority | 5 | 18 | 65 ms, of which 59 on the processor | 270 MiB |
| 8f46f221, without priority, at a load of 260 to 300 | 4 | 45 | 495 ms, of which 6 on the processor | 95 MiB |
| 6d6d6e2e with the fix, with priority | 8 | 0 | | |

Backups suspect a silent primary after 50 ms. No such job was seen to cause a view change, so this is the likely cause and not a proved one.

## Every row

*Held* means in these runs, and no more. An open bug breaks its row whether or not a run shows it. [The index](../bugs/README.md) lists them all.
At 8f46f221, rows were also broken by A53, A61, A85, A100, A102 to A104, B67, B68, B73, C5, D20 and F9, which have since been fixed.

| Rows | Result |
|---|---|
| P47 | **Broken** by A14, which the upgrade of ten minutes shows. Also by A56, A149 and E73, which these runs do not show |
| P13, P89 | **Broken** during that same pause, and by F10. P89 is also broken by A160 and E74, which these runs do not show |
| P52 | **Failed** once (f). **Broken** by A164 and E75, which these runs do not show |
| P58, P59 | **Broken** by E19. `clocks` shows the first |
| P78 | Held in this release. **Broken** by 2245b39e before its upgrade |
| P130 | Held during each upgrade. Its check **failed** twice before the upgrade began, (d) and (e) |
| P146 | Its sizes hold. Its latencies missed on a busy machine (b), and remain unchecked on an idle one. Its other figures held at 8f46f221 |
| P1, P44, P141 | **Broken** by A30, A163 and A166. These runs do not show it |
| P1, P2, P101 | **Broken** by B30 and B40. These runs do not show it |
| P24, P87 | **Broken** by B69. These runs do not show it |
| P81, P118, P138 | **Broken** by E44, B3 and A31, in that order. These runs do not show it |
| P132 | **Broken** by D23. The four attacks of `hostile` held at 8f46f221 |
| P131 | **Broken** as worded, for a payment that was refused. The recipe that replaced it held |
| P136 | Partly checked. The demo held at 6d6d6e2e. `readme.py`, which also runs `make test`, was not run |
| Every other row | Held. P56, P75 and P84 were checked only at 8f46f221 |
