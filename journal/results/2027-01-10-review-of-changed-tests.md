# A review of the tests that level 6 changed

A test or a checker may be replaced only by one as strict. A model that had written none of the changes compared 24aac7d3 with 5f53802b, and then with 116a497c.
**It only read, and ran nothing,** so each statement about behaviour comes from the code, the tests and the pages.
It did not read the changes to the Python and Java clients' tests, to the gateways' tests, or to most of the command's tests that kept their names.

The changes for W267, W268, W275 and W276 hold. The main losses are three protections that 0.5.0 had, whose tests were deleted or whose promise was narrowed.
Several tests or checks were also loosened, given a lighter load or marked as failing late in the work. [The last section](#changes-after-the-first-reading) has them.

## Protections that were lost

| Change | Verdict | What would restore it |
|---|---|---|
| `moves.rs` and its planted bugs were deleted with the homes | **Weaker.** Those tests ran with an archive and no founding file, and showed that a copy at other addresses neither serves nor displaces the real cluster. Such a copy can now start, as [the design](../../docs/design/start-up.md#limits) admits. Every new test has machine IDs. [The two histories](../one-machine.md#what-nothing-can-tell-apart) do not cover this case, because 0.5.0 told them apart by the addresses in the store. Yet the guarantees now list it under "What no design can survive" | Refuse an archive without a founding file, or record addresses in the anchors. Until then, an open bug with the old test as its expected failure |
| The approvals' search was deleted, with `a_librarys_approval_does_not_pay_under_either_senders_forgotten_id` and its planted bug (T20) | **Weaker.** Its replacement begins at level 6, and this release also serves level 5. There a library's approval can pay a forgotten ID again, which 0.5.0 refused. It is now open as [S62](../bugs/S62.md), with a test at each level | At level 5, refuse to approve such IDs on a ledger that has forgotten any |
| "No number of old disks loses an entry that has reached a store" now says "every store" if there are three anchors | **Weaker, by choice.** A start now does without a silent store unasked, where 0.5.0 waited. The guarantees list it as a cost, and a test shows the later halt. P153 has been narrowed to match | Put the trade in [the anchors' costs](../anchors.md#costs) |

## Bugs that are called fixed, or a limit

| Bug | Verdict | What would restore it |
|---|---|---|
| K3, K20, A30, W200, W281 | Fixed only with founding files. Each old expected failure had none, and each new test has them. K3's, K20's and A30's pages say so and have two histories, but W200's does not mention the condition. The fault model has a row for images, and one for a cluster with no founding files. Nothing tests either limit | Say "fixed with founding files". Keep the old scenarios as tests of the limit |
| A30 | Its new test cannot fail for A30's reason. The copy stops at its start, so the disk that is mounted has no payment. The old scenario, a clone of running machines, is a limit and was not fixed | Call it a limit |
| K14 | The waiver is gone, and that is tested. The false `--gone` has its two histories | |
| K15 | Fixed with an archive, and tested. The old scenario had none, and is a limit with two histories | |
| K19, K110 | Both are still open, and keep their expected failures. The fault model has a row for each too. K110's page has two histories, and K19's has none | Choose one status for each, and write K19's histories before it moves |
| The fault model's row for an anchor that is put back from a backup | No page of the journal has its two histories | Write them |
| W201 | The test is stricter. The fix begins at level 6. An earlier incarnation's late payments are still only a warning, and the guarantees now say "of the same incarnation" | |
| W310 | The note is gone, and the test shows why it is not needed | |
| K30 | Borne out for a queued retry. A sender that names the incarnation can still pay a refused ID, as the guarantees say | |
| K25, K26 | Borne out from level 6, and the rest of K25 is open as S60. Each page also names a test that no longer exists | Correct the pages |
| W149 | **Not borne out as titled.** The old test wanted a look-up to show both payments under a reused ID. The new one has one payment and a late repeat. The page admits that a look-up by ID still gives only the present owner | Test that a search from the date finds both payments, or call the rest a limit |
| W210 | **Less than the old test asked.** The bank's leg is still not paid. It gets a truthful refusal, and is paid if it is sent with `id_checked`. The page says so | Call it fixed by a change of the promise |
| T3 | **Less than the old test asked.** With no archive, the old test wanted the first answer. The new one also accepts `UNAVAILABLE` from all six replicas. The two histories cover only a destroyed header, and not this case | Call it fixed by a change of the promise, or keep the expected failure |
| W96 | Its expected failure has given way to shared vectors and a test of the comments. The vectors were not read | |
| W277 | The expected verdict changed from `Recovered` to `Asked`. The page explains it by the lost tail | |

## Checkers and the simulated operator

| Change | Verdict | What would restore it |
|---|---|---|
| W267: a start is checked against the disk's own commit point | As strict. It still wants an exact match | |
| W268: the operator names a log after a blind plan | Sound, and its test has a control. The flag lasts for the rest of a run, but the other logs must really have been given up | |
| W275 | Neither the check nor the seed changed | |
| W276: the operator accepts the time if too few clocks can confirm it | Sound, and tested on both sides of the bound | |
| W266: an old note of cold starts excuses a plan's question | Slightly looser. The note may be on any machine, even one that the plan did not read | Count only the plan's sources |
| A kept refusal may be logged as a duplicate | Sound. The sender must have been given that refusal, an acceptance cannot pass, and the model checks the ID's owner. No test or seed is named for it | A scripted case |
| The level check accepts a plan's level | Sound for migrations. The simulated older release now gets the `machine` message, which the real one cannot, so only the black-box runs test a real mixed cluster | |
| `may_be_superseded` accepts any incarnation in the anchors' records | It was looser, since a cluster's own start record excused a stop. bf434b03 has restored it | |
| A fenced write is sent again with the incarnation | The random runs check that nothing passes the fence. They cannot notice a write that is fenced needlessly. The black-box checker always names the incarnation, so it never meets the fence | Fail if a write is fenced with no restore, or with a date after the opening |
| Objects are destroyed only while every other bucket is a sound anchor | Narrower, since a start now needs the anchors. The operator also deletes garbled anchor records by knowledge that no real one has, and the runbook has no such step | Give the runbook a step for a damaged record, and have the operator follow it |
| The black-box checker's `mayBePrevious` | **Looser.** A call that spanned a restart was never excused, and now is. Two rows of its test were turned from false to true. It excuses only missing first outcomes, a shorter `not_in_window` and fewer limits | Record which process answered each call |
| The black-box excuses for 2245b39e and for levels below 5 were deleted | Stricter | |
| P45, P126 and P162 look for "nothing shows that replicas" | Slightly looser. They no longer check which replicas are named | Check the six numbers |
| A payment that meets a damaged index | **Looser.** It had to be answered in 10 ms. It must now be applied in 10 ms and answered in a second, because a repeat waits for its first outcome | Keep the 10 ms for an answer that has no repeat |
| The seeds of W266, W267, W268, W269 and W276 were removed | Each has a scripted test. But new draws in the clients, the faults and the upgrades also change the histories of the seeds that remain in `seeds.rs`, so those may no longer reach their bugs | Undo each fix once and see its seed fail, or script it |

## Deleted tests of code that remains

| Deleted | What is now unguarded | What would restore it |
|---|---|---|
| `a_post_or_void_of_one_senders_hold_never_closes_anothers`, `a_proposed_post_does_not_close_a_hold_that_was_placed_after_it`, and the planted bug `hold-a-refused-hold-is-posted` | `check_closes_no_other`, which keeps a post from closing another sender's hold. No test of the command looks for its refusals | The same cases on a migrated ledger, or with two senders at level 6 |
| The tests of IDs that cross the raise to level 5 (U16, U27, W93, W122, W123, W126, W127) | Every migrated ledger has such IDs. W123's test guarded one bank's privacy from another. [The journal](../no-service-below-level-5.md#the-tests) admits the loss | The same histories in the state machine's tests, which can still run old levels |
| `entries_that_were_given_up_by_an_opening_below_level_4_halt_no_start_after_the_raise`, and its planted bug | The branch on `may_lack_record` | A golden ledger that was opened at level 3 |
| `a_log_that_ends_with_its_plan_halts_only_disks_that_lack_what_it_kept` | Its rule is still in the design | Port it to level 5 |
| The planted bug `import-both-claims-win` | Its line remains | Plant it again, or delete the line if shared IDs make it needless |
| The golden `proofs:` of levels 2 to 4 | Every receipt and consistency proof was compared. After a migration only one receipt is | Compare the old tree's leaves |

About 70 bug pages still name a test that has been deleted or renamed.

## Copies of outside scripts that were changed to run on this release

| Script | Verdict |
|---|---|
| A copy without birth times | As strict. It passes only if every replica refuses for that reason, and otherwise runs the old case |
| Machines that a cluster left (K3) | As strict. All six copies must give the reason, and the old machines must pay. Its control now takes the same path, so it controls nothing |
| One staging disk (A30) | It passes without the hazard, since the copy never pays. It shows only that copies stop |
| `reconcile.py` | A new aid with no original. It gives each sender's word after a restore, so a script that calls it does not test the fence |
| The stress lab | Its four cases are unchanged. Only the machine ID's file is kept off the faulty disk, so faults in that file are not tried |
| A paid payment is reported as refused | Its checks are unchanged, but it runs at level 5, and so says nothing about level 6. A twin with `named_by_date` would |

## Changes after the first reading

| Change | Verdict | What would restore it |
|---|---|---|
| The long run of version 4 IDs | **A lighter load after memory grew.** Repeats at the window's edge now come from one bank in thirty, and not from all. The replicas had reached about 825 threads, and the server was not changed. [The page](2027-01-10-uetrs.md#a-first-attempt) says so, but no bug is open | Bound the archive's searches, and go back to the first load |
| The simulator copies a member only once its machine is on every running replica's disk | **A narrower fault.** A run had made a copy 3 ms after a raise. The design lists a copy from "before the table was logged" as a limit, which is less than this excludes. No seed or bug page records the case | Script that copy, and either fix it or state the limit as it is |
| A test of rule 17 became the expected failure of [S21](../bugs/S21.md) | **A regression, and reported as one.** It passed at 24aac7d3. A new test keeps its checks of safety, with the operator's help | Fix S21 |
| The random runs' demand for `DATA_LOSS` | **Looser, after two seeds failed.** K38's fix explains the delay, and the loss must still be named. But ten more seconds are allowed whether or not any replica has restarted | Allow them only after a start or an unreadable disk |
| `no_outcome_waits_for_the_archive_and_nothing_is_forgotten_while_it_is_out` | **Looser.** The repeat of a kept ID was moved out of the 100 ms bound, because its answer now does wait for the archive. The test's name is no longer true | Answer at once if the store is known to be down, or bound the wait and rename the test |
| W64's test | Looser. It wanted every replaced machine gone from the record, and now wants one successor in it. It also waits 3 s after each replacement | Check all three successors, and the leavers or why they stay |
| [S104](../bugs/S104.md) and [S122](../bugs/S122.md) are called fixed | Neither has a test in the repository, and S104 paid a refused transfer. Their pages say so | A scripted test of each |
| The model's short cut for the budget of IDs | As strict | |
