# Fresh seeds on level 4

These runs found three bugs that are now fixed (H31 to H33), and one that is open (H36). Low seeds found H30 and H35. The aim of 30,000 seeds and 10,000 disasters on the final code was **not met**:
every range ran before the last fix. Seeds are given without their first six digits, 808000.

| Commit | Kind | Replicas | First seed | Runs | Failures |
|---|---|--:|---|--:|---|
| 36758fd2 | ordinary | 6 | 000000000 | 600 | 1 of H31; 9 unserved clients, taken for the simulator's fault that 64e3faa0 fixed |
| 36758fd2 | disasters | 6 | 010000000 | 300 | 1 wrong refusal, which passes since a1dff4b4 |
| 64e3faa0 | ordinary | 6 | 001000000, 002000000 | 800 each | 2 of H31 |
| 64e3faa0 | ordinary | 6 | 006000000 | 1,200 | 0 |
| 64e3faa0 | ordinary | 3 | 003000000 | 200 | 0 |
| 64e3faa0 | ordinary | 5 | 004000000 | 200 | 2 of H31; 1 copy |
| 64e3faa0 | ordinary | 1 | 005000000 | 300 | 1 of H31; 2 waits |
| 64e3faa0 | disasters | 6 | 011000000 | 600 | 1 panic in the check of slips |
| 64e3faa0 | disasters | 6 | 012000000 | 1,200 | 0 |
| a8eb9abc | ordinary | 6 | 020000000 | 500 | 0 |
| a8eb9abc | ordinary | 6 | 026000000 | 1,000 | 1 copy |
| a8eb9abc | ordinary | 3 | 024000000 | 250 | 0 |
| a8eb9abc | disasters | 3 | 021000000 | 200 | 0 |
| a8eb9abc | disasters | 5 | 022000000 | 200 | 1 panic in the check of slips |
| a8eb9abc | disasters | 1 | 023000000 | 200 | 3 of H32 |
| 2c15272b | ordinary | 6 | 025000000 | 400 | 0 |
| 2c15272b | ordinary | 5 | 027000000 | 150 | 0 |
| 2c15272b | ordinary | 3 | 028000000 | 200 | 2 waits |
| 2c15272b | ordinary | 1 | 029000000 | 300 | 1 wait |
| ff996897 | ordinary | 6 | 030000000, 031000000, 032000000, 033000000 | 1,200 each | 1 of H33; 20 waits; 1 unexplained |
| ff996897 | disasters | 6 | 040000000, 041000000, 042000000, 043000000 | 1,000 each | 4 like H36; 1 like H35 |
| 8c9757ae, before its rebase | ordinary | 6 | 050000000 | 500 | 1 unexplained |

## The simulator's own mistakes

- **Waits.** The simulated operator ends only a wait that has a cause, and did not know three causes. Clocks can be a day fast. Below level 4, an empty store is no answer.
  And backups of the previous release clear a view by themselves, so they had been counted as serving while their primary waited. The last looked like a bug in upgrades, but a script for that showed no wait.
  The states of eight of these 25 runs were read. The rest are counted here because their waits are gone since the operator was corrected.
- **Copies.** A repeated request could be in flight when the cluster was copied. Only the copy then committed a block that both logs had, and its disk rightly rejoined although it was marked as foreign.
  The first fix marked that disk as old. Seed 031001050 then failed the check that a quorum had flushed the commit. The copy is now made at rest, so these runs no longer cover a copy with a batch in flight.
- **The check of slips** could not find a kept block in any source. Both seeds pass since b0fcf6c7, which allows for a plan that keeps nothing.

## Unexplained

On ff996897, seed 030000863 made a second restore after the operator had deleted an unreadable object of the first incarnation's log. The planner refused, and asked which of two logs to keep.
The hole may have left them impossible to compare. Later builds take another course with this seed, so its passing shows nothing.
Seed 050000432 fails with the same message on the last build.

That seed was diagnosed later, on 9588f56d. Its first restore kept one block, and recorded the last hash of the log that it gave up. The simulated operator then deleted an unreadable object of that log, blocks 81 to 83.
What came before the gap now ended at a hash that no list names, so the planner was right to ask. The simulated operator now answers in just that case, and
`a_log_that_was_given_up_is_asked_about_again_once_it_loses_its_end` scripts it. Seed 030000863 fits that description, but could not be replayed.

## After the speed work

At 2ba276ea, with fresh seeds:

| Run | First seed | Seeds | Failed |
|---|---|--:|---|
| Six replicas | 909000000000000 | 4,000 | None |
| Three replicas | 909000030000000 | 2,000 | None |
| Disasters, six replicas | 909000060000000 | 2,000 | One, which is [H57](../bugs/H57.md) |

## With members

At 976e67a4, 3,699 fresh seeds ran from 1011000000000000 and 1012000000000000: 1,713 ordinary, 981 disasters, 990 with changes of members, and 15 with wrong disks.
A seed with six replicas takes about 2 s of a core, so 100,000 would take over 50 core-hours. Profile-guided optimization of the runner saved a fifth.
Two failed. In both the cluster waited as designed, and the simulator did not know why.

| Seed | Cause | The simulator now |
|---|---|---|
| Members, five seats, 1012000000000113 | A replacement was logged but not yet committed. With its seat vacant and one voter down, three restarted replicas are too few witnesses | Counts neither a leaver nor a successor as a witness. A review judged that weaker at odd sizes |
| Members, six seats, 1012000000000529 | A disk's note of cold starts was rolled back without its superblock, so it disowned its own start | Takes that as a cause for a wait |

Side records then moved every schedule, and three fixed runs failed:

- **Seed 61.** Refilling an emptied store with 58 epochs and reading them back took a second or two over the 120 s allowed. The passes were bound by the store's latency, so they now keep eight steps in flight instead of six. That is margin, not a new design.
- **The first 100 disasters** no longer included one that loses an entry. Only two or three in a hundred do, before and after, so the test now runs more until one has.
- **Seed 5 with three replicas,** at a commit that did not land, asked which of two logs to keep in a second restore. It resembles the case under "Unexplained", with an object that a fault removed. It was not diagnosed, and no longer happens with that seed.

At fb932584, 2,300 more ran with six replicas, a third of them disasters. Each hundred began at 1013*NN*000000000, from 10 up.

| Seed | Failure | Cause |
|---|---|---|
| 101314000000021 | A wrong statement | [G25](../bugs/G25.md), fixed. The seed passes on that commit with the fix |
| 101317000000068, 101332000000071 | A restore asked which of two logs to keep | In the first, a fault had removed an object after an earlier restore, as with seed 5. Not confirmed, and not fixed |
| 101322000000039 | A cold start waited for an empty store, and the simulated operator did not waive it | Not diagnosed |
