# The first tests of level 7

Models made all these tests, on one shared 32-core machine whose load was between 25 and 78. So no time on this page is a benchmark.

## Independent tests

Three tests of 0.6.0 found 13 bugs, beyond those that were known. Three more, by models that had written none of the fixes, then tried commit bca71823, and found 15. None of the six was clean.

| Test of bca71823 | What held | Bugs |
|---|---|---|
| Answers | No refusal was disproved in 8,014 answers, through the API, the commands and three libraries, with 89 moves of the window, 23 kills and 23 pauses. Beside [U1](../bugs/U1.md)'s hold, `bench` with 900 banks had no wrong answer in 75,031, where 0.6.0 had 37 | 4 |
| Restores | 22 random restores, targets and undos, on one replica. Cancelling 11 kinds of transfer. A bank that came back after the ID window | 5, of which three paid an invoice twice |
| Loads, reads and guards | 829 reads by time under kills and pauses, 279 random ranges after loads, and 138 bad cursors. Reads of attachments peaked at 597 MiB, against 2,699 MiB on 0.6.0 | 6 |

Their bugs are S604, S606, part of K30, and the pages from S700 on, in [the index](../bugs/README.md). Several were caused by a fix, or were the other half of one.
They did not try auditors, standbys, a failing archive, returns at random, the shares of the disk and of holds, or restores under load. The fixes that followed have been read by another model, and have had no independent test.

Smaller remarks that have no page: `bank show` succeeds for a bank with no account, and a chain of 10,000 transfers cannot be cancelled whole, since the void needs a place in it.

## The outside scripts

Of the 55 scripts for the bugs in answers, restores and the books, 44 passed unchanged on a debug build of 55a599b6. On a release build of 43e143f4, 39 of their 49 controls passed, and the rest, which belong to the bugs below, could not be set up. The audit's 11 scenarios passed on that build.

- Those of U12, U17 and U32 can no longer be set up. Their ports pass, and a second model found them as strict.
- Those of U19, U20, U22 and U24 stop at the new wait for marks. Their ports follow the new steps, and pass. **U22's port is weaker:** it resends before the funds are back, so it would pass without the wait.
- **Those of U23 and U25 still fail.** Their bank keeps 0.6.0's recipe, sends nothing, and so misses a lost payment. Their ports pass on the new steps.

## Seeds

Of 300 fresh seeds from 7,100,000, with six replicas, one failed: [S607](../bugs/S607.md).

## The upgrade from 0.6.0

**`upgrade.sh` has passed only without TLS and an archive:** on a release build of 43e143f4, with `CUTS=1 RATE=50000 DURATION=110` on 13 cores, every verdict held. The longest pause, which includes the power cuts, was 3.8 s.

[Level 7](../level-7.md) has a failed run on two cores. Two more used a release build of 43e143f4, `CUTS=1`, 150,000 entries a second and 13 cores.
In both, the cluster rolled forward, back and forward again, was raised, served after each of five power cuts, and turned 0.6.0 away. Neither reached the checker's verdicts.

- In the first, the default 75 s of load ended before the upgrade did.
- The second added `TLS=1 ARCHIVE=1 DURATION=160`, and was stopped while the checker made its last look-ups. The replicas then had about 500 runnable threads between them, most of them reading old history from the archive, and the machine's load reached 389.
  The run had also met its cap of 14 GB, of which `bench` held 7. The run on two cores failed at the same step. Whether 0.6.0 does the same is not known, and is the next thing to try.
