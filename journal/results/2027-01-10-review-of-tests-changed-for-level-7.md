# A review of the tests that were changed for level 7

A model that wrote none of the changes did this review by reading, and built and ran nothing.

It covers the lines that were removed or altered in tests and checkers between commits 3e66d93c and 43e143f4. A changed test must be as strict as before, unless a right change of behaviour outdates it.
Five checks are weaker than their changes called for, and seven more are doubtful. None was seen to hide a bug. No fixed seed was dropped, and no existing fault test was given a longer time limit or less load.

Items 4, 5 and 8 have since been mended, and the journal's sentence about 0.5.0 corrected. The others stand.

## Weakened or doubtful

| | File | Test | What was lost | How to restore it |
|---|---|---|---|---|
| 1, **weakened** | `crates/sim/src/check/first_uses.rs`, `crates/state/tests/state/id_histories.rs` | `is_true`, `check_unsent` and `attempt` | A check that could wait, and a write whose history could be read, had to be given a verdict, unless the write's outcome was `IdUnverifiable`. Now `Unverifiable` passes whatever the outcome, and `InDoubt` passes if it names any true earlier use, even this same payment inside the window. The new oracle in `verdicts/` accepts both too. So only scripted cases would notice a replica that gives up too readily | Accept `Unverifiable` only where the outcome is, or would be, `IdUnverifiable`. Accept `InDoubt` only in the cases of [the rule](../one-verdict.md): a use that the ledger does not refuse for ever, a post of an open hold, or a payment in another chain |
| 2, **weakened** | `testing/black-box/lab.sh` | `meets_fence` | It showed that an undated random ID is fenced after a restore. It now sends an old version 7 ID, after every sender has been marked. `restore.go` also marks everyone before the opening. So the lab sees neither the fence of undated IDs nor the new wait for marks | Before `mark --bank 903`, pay under a random ID, with and without the incarnation. Expect a refusal and no payment both times |
| 3, **weakened** | `testing/black-box/replay.go` | `mayFollowOldRules` | In an upgrade's run, a look-up at a replica of 0.6.0 passes with any answer at all, if one of its IDs was repeated by the operator, is an open hold of the operator's, or has a refusal with an attachment. The request's other IDs go unchecked, and so do invented entries. Those answers used to be compared exactly | Excuse only those IDs, and still demand that each entry shown is in the log and may be seen by the caller |
| 4, **weakened** | `crates/cli/tests/cli/transfer_ids/shared.rs` | `the_operators_receipt_of_its_own_old_id_is_not_that_of_a_banks_other_payment` | It demanded exit code 4 and the advice `--position`. The changelog outdates that answer, but now any failure passes, even a crash or a timeout. The test of S412, just below, has the same loose assertion | Assert the exit code, and the words that ask for the bank |
| 5, **weakened** | `crates/state/src/payload/tests.rs` | `assert_holds` | No request with a control is checked for an unknown kind. [U1](../bugs/U1.md) explains only one entry, `Restored` with limits. The older callers send no controls, so this blunts only the new round-trip test | Excuse that entry alone, or list it in `is_of_unknown_kind` |
| 6, doubtful | `testing/black-box/calls.go`, `enquiries.go`, `crates/sim/src/check/reads.rs` | `checkRefusedRanges`, and `is_right` for `NotFinal` | A refusal of a read by time passes for any time from the log's last entry on. [The design](../final-times.md) refuses only a time that is well ahead, or a ledger that can still load. So a quiet ledger that refused a past time would pass. `GetLogPosition` may be refused too, although it now answers for a far time | Compare the time with the clock at the call, and allow that call's refusal only while a load is possible |
| 7, doubtful | `crates/sim/src/check/finality.rs`, `first_uses.rs`, `crates/state/tests/state/id_histories.rs` | Each use of `frees_sender` | They had their own lists of the answers that free a sender. They now ask the function that the replica uses to choose which answers to guard. It is right today, but a mistake in it would blind the guard and these checks together. The oracle in `verdicts/` still has its own list | Write the list out in the checkers again |
| 8, doubtful | `crates/sim/tests/cluster/seeds.rs` | `clusters_keep_every_guarantee_while_releases_are_changed_and_the_level_is_raised` | The random runs need no longer reach `NewerMessageWithheld`, and no page that was read says why. The only newer message is now sent when checkpoints differ, and a scripted test in `checkpoints.rs` demands the mark | Say so beside the list |
| 9, doubtful | `crates/cli/tests/cli/cold_start.rs`, `second_ledgers.rs` | `a_cold_start_waits_for_a_sole_store_that_is_unmounted_until_it_is_back`, `no_command_lets_a_replaced_cluster_start_without_its_only_store` | Each now makes an empty directory where the store was, as the replica used to. The directory that stays missing is a new state since [S670](../bugs/S670.md), whose test restarts one replica at a time. These two no longer meet it in a cold start or with `anchor drop` | Run each with the directory empty, and with it missing |
| 10, doubtful | `examples/iso20022/test_gateways.py` | `test_an_id_that_the_ledger_has_forgotten_is_not_paid_again` | The reused UETR was first rejected, and is now first paid. A rejection is now cancelled after a restore, so the old case may be impossible, but this test does not assert that | Also send a hold under the rejected UETR, and expect a refusal |
| 11, doubtful | `testing/planted-bugs/` | `import-a-line-counts-in-full`, deleted; `anchors-a-silent-store-is-not-awaited`, replaced | The discount for imported lines still applies at levels 5 and 6, and `has_waited` is still in the start's gate. Each has a test, but has lost its planted bug | Plant both again. Name `from_level_7_an_id_that_looks_imported_counts_in_full` for the first, and see whether the second's old test still catches it |
| 12, doubtful | `scripts/check-docs.py` | The word budgets | The changelog's rose from 1,900 to 3,000, and that of troubleshooting from 3,800 to 4,200. This bears on no guarantee | Shorten the pages, or accept the new budgets |

## Outdated by a documented change

| Tests | Where the change is recorded |
|---|---|
| Starts with three anchors, in both `anchors.rs` files, `cold_start.rs` and `gate.rs`. Each store fault that left the unattended test is now in one that takes a command | The changelog, and [every store](../every-store.md) |
| Marks after a restore, in many tests. The old recipe's test is replaced by `after_restore/recipe.rs`, which still reads the manual, and by a simulation that also has posts | The changelog, and [the order of the steps](../restore-order.md) |
| An undo needs `--bring-back`. The simulator lets such a plan keep an earlier incarnation's committed log, and nothing else | The changelog |
| The operator's look-ups and receipts of repeated IDs, with `several_legs` and the deleted `receipts_test.go` | The changelog, and [one verdict](../one-verdict.md) |
| Exit code 5 for 6, `InDoubt`, and `DUPLICATE_ID` for a paid unverifiable ID | The same |
| A sweep's terms, the shares of totals, imported lines, a future `until`, exported references, repeated approvals, `accept-loss`, and a ledger with no account | The changelog |
| Wire version 13 and its golden line, which the golden files' rule lets go | The changelog |
| The simulator's older release is at level 5 or 6 by the seed, so a seed's run has changed, and about half as many begin at level 5. The proposal in `upgrade.sh` | [Level 7](../level-7.md) |

## As strict, or stricter

The other changes that were read follow renamed types, new fields and the newest level, or make a fake replica name its request. The other planted bugs were moved to follow the code.
One of them, `restore-an-undated-id-passes-the-fence`, now names a unit test instead of a simulation.

Several are stricter. The tests of K49, S412 and W148 are no longer expected to fail. An approval of a forgotten ID must now be refused at both levels. `second_ledgers.rs` no longer waits for the backups before it stops them.
The simulator runs loads for more seeds, and its checker of finality no longer excuses chains or forgotten uses.

The independent scripts of U19 to U25 were ported to the new steps. Their faults are unchanged, and their verdicts are as strict. Their variants for the old recipe must not be counted as fixes of U23 and U25:
the first passes if nothing is paid twice, and the second sends a request that the original never sends. **A bank that keeps the old recipe still misses its lost payment in both.**

## Promises of level 6 that were given up or narrowed

The changelog has each change, but does not call them lost promises.

| Promise | Now |
|---|---|
| P499, and so P47: with three anchors, a start does without any one | It waits for every store. That restores the stronger P153 |
| P408 and P407: the operator's own look-up gives its entry, or every leg | It fails for an ID that the operator has repeated for a bank |
| P386: a hundred imported lines count as one ID | From level 7 each counts |
| P384: all senders share the budget of undated IDs | From level 7 a bank may take four fifths by default. Holds have a share too |
| P530 and P532: naming the incarnation, or a new date, passes the fence | Old transfers also wait for two marks. After an undo or an unproven tail, so do new ones, and [S606](../bugs/S606.md) adds a case |
| P103: a restore can be undone freely until it has served the banks | Only until it may have been opened |
| P104: every entry has a receipt, apart from some early refusals | A payee gets none for a transfer with `up_to` or `despite_freeze` from below level 7 |
| P399, P125 and P347: a check answers as a write does at any age, and a conflict exits with 6 | A forgotten use can leave it unknown, and the commands then exit with 5 |
| P391: an answer that allows a new ID is final | It holds, but no answer to a post allows one any more |
| P523: a plan leaves the ledger at level 6 | It raises it to 7, unless it is a proven recovery at level 6 |
| P108: this release serves beside 0.5.0 | Only beside 0.6.0. [The journal](../level-7.md) still says that 0.5.0 can roll straight to this release, which contradicts the changelog |

## What was not read

- New tests and the longer added passages, except to see whether they replace a removed check.
- The product's code, except where a verdict depended on it, and generated code.
- Whether each planted bug still applies and is caught.
- The ports' shared script of the recipe, and the ports of other bugs.
- Most of the journal's new entries on bugs and restores. A reason that is given only there may have been missed.
- The promises were searched by subject and compared with the changelog, not read one by one, so the last table may be incomplete.
