# A review of the tests that changed with the work on slack

A model that wrote none of the changes read every changed or deleted test, checker and simulator rule from cdfe9ec9 to 7ec4a494. **It ran nothing,** so each verdict comes from reading.

**Two checks of safety are looser:** the simulator's rule for a closed recovery, and one test of a copied cluster. Five other changes lose something smaller. The rest are as strict as before, or stricter.

## Looser

| Test or rule | What it no longer catches | How to restore that |
|---|---|---|
| The simulator's rule that a recovery which may have lost entries stays closed (`crates/sim/src/cluster/recovery.rs`, [S695](../bugs/S695.md)) | It excuses any loss with the incarnation and ID of one that an earlier plan listed. A loss whose last block is unknown has an ID of zeros, so one such loss excuses every later one with that incarnation, or with none. It also excuses what an undone plan listed. The planner excludes both cases, but the simulator would not notice if it stopped | Leave `Hash::ZERO` out in `note_given_up`. Keep each plan's incarnation with its losses, and excuse only those of the kept log's ancestors |
| `without_machine_ids_a_copy_is_stopped_from_the_moment_that_the_first_store_is_in_use`, for a start of the whole cluster ([K10](../bugs/K10.md)) | It made its copy as soon as the cluster had answered a payment. It now gives `anchor drop`, and waits until the store is in use. So a copy may serve if it is made between the first answer and the first use of the store | End that arm with `.end_wait(WaitKind::Store).assert_serves()`. If that fails, `anchor drop` has the same gap as a rolling restart, which is a cost of the fix |
| `recover_with_interruptions` in `operator_steps.rs` | An equality became two bounds. If a plan lists only losses that an earlier plan gave up, it may now either open the ledger or close it. So S695 could return unseen here, and only its own test would fail. The lower bound is the rule in the first row | Read `may_have_lost_more` before `accept_recovery`, and assert that `leaves_closed` equals it |
| The checker's acceptance of a raise that nobody sent (`check/history/replay.rs`, [S712](../bugs/S712.md)) | It rightly needs the special client ID, and a raise that changes no level. But it takes any number of them, with no read waiting, under any primary, and even at level 7. It does not enter them in `ran`, so one that runs twice passes, and a placeholder for its retry would be a false alarm | Require a ledger below level 7, and keep a set of those request IDs for both checks |
| `a_stream_resends_its_backlog_at_once_after_a_fail_over_and_gently_after_an_outage` | The first bound follows the fourfold constant, and is as tight. But the outage was lengthened from 3 s to 4 s. By the constants, a stream now starts with about 43 requests after 3 s, where the test demanded 32. Nothing bounds the restart after an outage of 0.2 to 4 s | Keep the step at 3 s, with a bound of 64, before the one at 4 s |
| `a_restore_onto_a_backup_that_is_epochs_behind_needs_the_original_no_more` ([S608](../bugs/S608.md)) | It always marks every sender, so it passes if new payments wait needlessly after this restore | Mark them only if the plan kept an unproven tail |
| `a_thread_is_busy_for_one_period_after_each_in_which_it_used_most_of_a_core`, which moved to `runtime/pace.rs` | The new form steps only in whole periods, so it passes if the verdict changes within one | Add a turn after half a period |

## As strict, or stricter

| Test or rule | Verdict |
|---|---|
| `a_sample_of_each_random_experiment_recovers` | As strict about the replicas. Exactly the cases with a lost tail must ask, and every other must recover. The list now comes from the predicate that `judge` also uses, so only the bound of three to eight cases would show a fault in that predicate |
| `lateness_counts_only_up_to_twice_the_time_of_applying` | As strict. It is still an equality, and 53 became 47 because that allowance fell from 30 ms to 24 |
| `a_loader_that_can_outrun_the_log_does_so` | As strict. The rule went from twice to three times the log's speed, the loader can still exceed it, and the tolerance is still 1% |
| `a_change_of_members_needs_two_operators` ([K211](../bugs/K211.md)) | Stricter. It keeps the exit code, and expects the real advice. It adds the operator's own consent, an unrelated proposal, and a withdrawal |
| `a_grant_from_before_a_restore_runs_no_later_proposal` | As strict. Only its set-up gained the consent that `open` needs |
| `a_file_that_a_bank_and_the_operator_both_run_is_paid_once` | As strict. Its two unnamed files now differ, and every assertion is unchanged. The old pair is now refused, which `a_file_with_no_name_is_not_paid_again_under_new_ids` checks |
| The tests of old paging ([S711](../bugs/S711.md)) | Stricter. They demand the same counts, with and without `accepted_only`. They page with `curl`, and neither form ran a client of 0.6.0 |
| The two tests in `opening.rs` | As strict. They give up one store of two, since the only one can no longer be given up, and keep every assertion |
| `no_token_opens_a_ledger_while_no_store_can_record_that` ([S691](../bugs/S691.md)) | Stricter. The opening is refused, and the undo still is, with only the note to go by |
| The other two tests that give `anchor drop`, in `recover.rs` and `unchecked_stores.rs` | As strict. Only their set-up changed, and both still see the cluster serve |
| The test of a silent bank ([S722](../bugs/S722.md)) | Stricter. The old one asserted the bug. The new one checks exact balances in three runs |
| The tests of [S606](../bugs/S606.md) | Stricter. They demand no doubt at all, where the old one ruled out one position. The case that is left is still an expected failure |
| The former expected failures of K30, K207, S401, S604, S692, S694, S695 and S706 | Each keeps or tightens its assertion. No seed or bound of flow control changed |
| The tests of a full plan ([S696](../bugs/S696.md)) | As strict. The old size must now pass, through a whole restore, and the larger ones follow the new limit |
| The oracle of verdicts | Stricter. It has lost an exemption |
| `with_three_sound_disks_as_well_as_s3_nothing_is_lost` | Stricter. It asserts the opening again |
| The models' rules for `SetFrozen` and for lost voids, and the golden encodings | They only add cases |
| Two planted bugs | As strict. They follow the changed lines, and plant the same faults |

## Gaps in the new tests

- **S606's fix is tested only below the ledger.** Its test calls `note_raise` itself, so nothing seems to fail if a raise no longer does. The simulator's `FenceModel` also still keeps a doubt across a raise, and would call the fixed behaviour a fault.
- `ending_a_starts_wait_needs_two_operators` asserts only that the second operator does not get that refusal. It should assert that the wait ends.
- S691's test offers a token from when one store still answered. It should also assert that the refusal has no `--confirm`.
- What is left of K207 can still pay twice, and what is left of K10 can still lose payments. Neither has an expected failure. Nor has [S730](../bugs/S730.md) for a bank that the operator has marked.

## The mended reproductions

Three independent scripts were copied and changed. The libraries that they import are unchanged.

| Script | Verdict |
|---|---|
| [U23](../bugs/U23.md): a second restore hides a lost payment | Its verdict on the balance is unchanged. It now expects the resend to be fenced, and marks the operator and the bank. The original expected the bank's mark to be enough, so the copy shows that the loss is noticed, and not that 0.6.0's procedure finishes by itself |
| [U25](../bugs/U25.md): the feed was behind | The same. It also checks the refusal's words |
| K10: an unmounted store | Stricter, since it also removes the watermarks. It does not assert that it found any. Like the original, it passes on any refusal, even in its control |

A fourth script is new, and checks the way out of S691 on six replicas.

## From 7ec4a494 to e9d5f6ca

The same model read these later. None of them changes the findings above.

| Change | Verdict |
|---|---|
| The simulator counts no standby among the witnesses ([S820](../bugs/S820.md)) | It demands service in fewer cases, rightly for standbys, and a scripted test now has both sides of that rule. It also leaves out a voter that someone has asked to replace, so a needless wait that depends on such a voter passes. To restore that, count the voters that still have their seats |
| The simulated operator declares a first store new ([S821](../bugs/S821.md)) | It excuses only the wait that K10's fix added, and only for an empty bucket that the simulator itself put there |
| The model's rule for lost voids ([S804](../bugs/S804.md)) | It follows the new rule, and is as exact. The older test's sender now marks itself before its new void, because such a void is now meant to count until then |
| The load's payers wait for the marks ([S824](../bugs/S824.md)) | As strict for every attempt that begins after the marks. A needless wait before them now passes, and so does one in a test that never calls `note_marks`, until its payers fail to go on |
| The tests of migration | Stricter. The restored ledger of 0.6.0 must now recover open, and all three ledgers at level 6 are also migrated, from one disk each |
| The tests' ports ([S822](../bugs/S822.md)) | No assertion changed |
