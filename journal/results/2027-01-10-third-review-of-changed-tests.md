# A third review of the changed tests

A model that wrote none of the changes read them. It ran none of the old forms. **No check for a lost payment or a wrong answer was removed.** Three tests were somewhat looser, and are listed first.
The same model then [put older demands back](../weakened-tests.md#the-second-pass). [Another model checked those changes](#a-check-by-a-second-model), and found two bugs in the product.

## Looser

| Test | What passes now | State |
|---|---|---|
| The simulator's loader (ab41c5a2) | It takes `HoldTooLong` for any repeat, and gives a restore as the reason, but no run with loading has a restore. That answer is how [S370](../bugs/S370.md) showed, so only its scripted test guarded it | `check/history.rs` now fails if that ID was loaded |
| `make soak-uetrs` (9afbf5b7) | After a failure, it compares windows 16 to 36 with 106 to 126, and not 6 to 10 with 96 to 100. The tolerance and the distance are the same, but the base is a fifth higher, so a steady leak must be a fifth larger to fail. The failed run's figures bear out the reason: disk use is a sawtooth, and memory rises for 15 windows. But its windows 80 to 100 are still 6% above windows 16 to 36 in disk, and 4% in memory, which this test cannot tell from a slow leak | Unchanged |
| The lab's exports (41d5770f) | A cycle that has been exported is not exported again, so a repeat no longer meets the faults | Unchanged. A repeat exits with 1 by design, which failed the lab |

Four more each excuse one narrow case, in which the product is right. The simulated operator plans again if every anchor's last record was garbled ([S399](../bugs/S399.md)), and mends a store if it is the only one that the log records ([S400](../bugs/S400.md)).
It also plans again if a store hid any object from the plan ([S402](../bugs/S402.md)), although only a hidden record of a start is a reason. The lab accepts `NOT_FOUND` for a receipt whose only owner is the operator's duplicate, which it already refused as an answer.

## From c0cf3512 to ab0a1ee8

| Change | Verdict |
|---|---|
| The test of V26 tries five times | As strict. Any one failure of the five counts, so a fix must work every time |
| Three tests of denials ask again after exit code 5 | As strict on what matters. A denial that had taken effect would succeed when it was repeated, and fail the test. They no longer show that the first answer is the definite one |
| A test of `init` looks for "for a new cluster" | As strict, since only the line that formats a disk has those words. Nothing showed that they are ever logged, so the test now demands them at the founding |
| `rule_17_a_pruned_copy_never_leads_…` waits for a repeated doubt | As strict. It demands the doubt that it had assumed, and then all that it did |
| The state-transfer test samples every 0.1 ms, and not every 1 ms | As strict. Progress must be monotonic at more points, and the last sample is a little nearer the end |
| `first_uses.rs` ignores another sender's use from before the account was open | Right. The two transfers had different owners then, which the model at the log's end no longer shows |
| The model relies on an entry's time (d3fe0628) | As strict. Every move of the horizon was already checked against that time |
| `reads.rs` for an ID with several uses | It was looser, and is narrowed. The answer must now have all that a plain look-up finds in the window, no other owner's entry and no stray duplicate. A sender's own entry must have its receipt. It is still not exact for older uses |
| `can_spare_anchor` | It also spared every store while no replica was up, which S145 does not need. The last record that was seen now counts |

## From ab0a1ee8 to a9bc0357

Every hunk that removed a line from a test, the simulator, the fuzzer or the lab was read, except in 17 commits that only rename or move. In those, the numbers of tests and of assertions were compared, and are equal.
No test became ignored, and no planted bug was deleted. These are as strict:

| Change | Why |
|---|---|
| `init` and the pods, for `mendlog found` | They demand no founding with no deadline. The pods had stopped checking that a replaced machine did not format, and check it again |
| V26 and K63 lose their marks | The same assertions now pass |
| `finality.rs`, and `make flow-control` | They index only the IDs that are read, and make the same runs |
| The lab's `mayBePrevious`, and its model of level 6 | A connection names its process exactly. Outcomes are still compared exactly |
| S395, S396 and S398 in the simulator | A removed member holds no copy. The wait for an unread disk needs word of one. The model gains an obligation |
| The client's malformed payment, and `hints.rs` | Only a replica can judge a long hold, and its tests do. The advice has a typed cause |
| `an_empty_backup_skips_nothing`, and `with_long_logs` | Only their logs' lengths changed, so that they reach their planted bugs again |
| Tests that undo a restore (S520) | They give `--bring-back`, since the product now refuses more undos, and a test demands that refusal |
| The golden files of level 6 | A migration is demanded for exactly the older levels |

## A check by a second model

A second model, which wrote none of the project, read what follows. It ran no test and no old form. It ran only the two cases below.

### Two bugs in the refusal to undo a restore

Both were found by reading `restore/revived.rs`. Each was then seen once on six real replicas with TLS and one store, with a debug build that had the fix of S520, and each control passed.
In a9bc0357 that file differs from that build's only for a log with a hole, and neither case has one.

| Steps | What happens | Cause | Control |
|---|---|---|---|
| Restore to an earlier position, open, and pay. Move the new directories aside, as the runbook says. Flip one bit in the last block of the new incarnation's newest log object. Run `restore --from-incarnation 0` | **The plan brings the payments back with default settings,** although the earlier objects are intact and show that the banks were served | One loss stands for the whole branch, and a loss whose last block cannot be read is passed over | With no flipped bit, it is refused |
| Restore to an earlier position, open, and pay. Depose a primary that has an uncommitted tail, and pay on without it. Run `recover` on all six disks | **An ordinary recovery is refused,** since it "would bring back entries", which is false. Only `--bring-back` gets past that | The tail counts as a rival, as it has the log's own generation. The fork is taken from every loss, including the one that the earlier restore recorded | If the earlier restore gave nothing up, there is a plan |

The simulator's sites set `brings_back` whenever a plan is refused, and never ask whether a refusal was due. So they can find neither kind.

### The ported outside scripts

Of 39 copies, 35 are as strict as their originals, or stricter. No copy was run on a build that has its bug, apart from the second port of A30. When they were read, only six had had their controls run.

| Script | How it was looser | State |
|---|---|---|
| A30 | The copy of the cluster could no longer pay, so no disk had a foreign payment to bring in | Ported again, without TLS or a store. **It then fails:** the copy's payment enters the real ledger. The guarantees list that as a limit of clusters without TLS |
| K5 | It opened the ledger only once the store was back, and any failure of `open` passed | It now tries before that too, and the refusal must name the store. It passes. K7, M6 and M13 show that a serving cluster halts |
| K28 and K40 | Their bugs need a level below 5, or a release before 24aac7d3, so the copies could not fail for them | Retired |

K11, K36, A4, A7 and B4 now need a cluster without TLS, or a copy from before any store was recorded, since no other copy runs. Their verdicts are unchanged. Y1 accepts a refusal of the file system, which the design asks for.
The first port of N15's refusal failed, and was rewritten. It sent this release's `pay --id` to 24aac7d3, and got exit code 5 five times. The changelog says to upgrade the replicas first, so the new form is fair.
So is retiring the five scripts of N2, but no outside script now sends a field of level 6 to a replica of 24aac7d3. [S433](../bugs/S433.md) was a bug of that kind.

### From bfa5ff56 to 013c6cac, and after a9bc0357

| Looser | What passes now |
|---|---|
| `Cover::Replaced` in the simulator's sites (6a6b32cb) | It excuses any payment of a cluster that the plan calls replaced, if no given source has it. It does not ask that the payment came after the replacement, and the older run shares it. A planner that wrongly called a cluster replaced would have failed that run before. Replicas that are marked as superseded are also no longer started |
| `explains_branches` (7a0859e5) | A mix of branches that were given up and branches before a hole. Each needs its own cause, and a deleted object no longer excuses everything, so it is stricter on the whole |
| The lab's `lostTo` (1af72388), and its clause for [S411](../bugs/S411.md) (4af5d283) | Both are needed, since the check demanded an answer that it also refused. But neither asks whether the operator has another use of the ID that is still in the window, so a wrong `NOT_FOUND` for that one would pass |

The lab's `mayName` and the simulator's `contested::is_receipt` both still allow a bank's entry once the operator's own has left the window, which is S411's wrong answer. Only its scripted test is sure to catch that.

| As strict, or stricter | Why |
|---|---|
| Contested look-ups, doubts, the spare superblock, `can_spare_anchor`, the receipt of a repeated ID (W273) and the forged return | Each keeps its old conditions and adds some |
| `room.py` | A million dated entries must still pass. Its new first phase is weak, since it passes if the very first request is refused |
| The test of a shed backlog, and those of `init` and `status --wait` | The same assertions with the default window, and two more assertions |
| The fuzzer, `old_disks.rs` and the test of S460 | They only add. The old target draws the same inputs. The new assertions of `overlap.rs` were not read |
| Six planted bugs that name other tests | The patches are unchanged, and the old tests stay. That the new tests catch them was not run |
| The lab's `mayBeForgotten` and its operator's priority | The reference documents that refusal, and outcomes are compared exactly. No limit changed |
| The simulator's check of `HoldTooLong`, and the pods | They only add |
| The test of S522 gives `--bring-back` | Its assertions are unchanged |
| A hold of over 30 days is no longer malformed (5bbc2a28) | The frontend refuses it now, and the new test pins both sides of the boundary |

### The production benchmark (0d5bd1df)

It is no more lenient. The rate, the banks' shares, the sizes, the deadlines and the checks are unchanged. It deals the same clients to other threads, and runs the load and the links at the priority of the replicas' busiest threads.
Those have the same priority in 24aac7d3, and `--binary` changes only the replicas, so it favours neither build.
It does raise the figures of any build that the load was holding back. So a figure from before it must not be compared with one from after it, and both builds need the same `run.py`, load and `--ids`.
