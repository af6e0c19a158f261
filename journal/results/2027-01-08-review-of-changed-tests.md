# A model's review of the tests that changed

A model that wrote none of the changes read the differences from bd276b04 to 8b151193 in the simulator, the fuzzer, the crates' `tests/`, the clients' tests and the black box.
Of the unit tests inside `src/`, it compared only the names. It asked whether each test is as strict as before, except where issues 36 to 38 decide otherwise.

**Most were. Those that were weaker were tightened, and none of them then showed a loss in this review's runs. 18 planted bugs were no longer caught.** What is still weaker is listed last.

## Weaker, and tightened

| Tests | Why they changed | What was lost, and is demanded again |
|---|---|---|
| Three tests of a payment that a copy's later view lacks; the recovery after a torn append | Commits are always recorded | Only the recorded case ran, twice |
| Every test that waives a store | A cold start waits | The wait refused reads, but no write was tried |
| The operator in random runs | The same | It waived any store, so a needless wait passed. It now waives only a faulty one, after enough restarts. At six replicas, an empty disk no longer excuses a doubt about the log |
| The operator who slips | An exemption for a copy's log | A store with lost payments did not have to be named. The exemption is gone |
| Random restores | An unreadable object stopped one | The operator deleted every such object. Tables, and objects that the other store has, now stay |
| Random disasters | A new refusal | Any refusal passed if there was an archive. Now none does beside a whole, current disk. A disk that the report omits is checked too |
| Random clients | A control of level 4 | They gave up on any `LevelTooLow`, even for a payment |
| `operator_steps` | Plans are resumed | The test skipped an overtaken plan. Now the product must refuse it |
| Three restores to before a fork | They now ask for a log | The tests stopped there, or dropped the case. They name each log, and demand the shared part |
| Two interrupted recoveries | The list gains the plan's own entry | They only looked for one loss. Apart from that entry, the intact stretches must be equal |
| Recovering replaced disks | A new interface | Only a plan from before the restore was tried |
| A rehearsal's uploads | A rehearsal cannot write | One on bd276b04 could. The test now puts those objects there |
| Six checks of what a plan says | Warnings became a list | That a warning bars a script, that six disks are witnesses, that a list is not empty, and that the recovered cluster is stopped |
| Four tests of `recover` without the archive | `--no-archive` is gone | They only looked for a warning. The token alone must not carry the plan out |
| Golden restores | A restore's bytes changed | Balances were no longer compared, and a level was compared with itself |

## Changed, and as strict

| Tests | Why they changed |
|---|---|
| Cold starts beside a silent store, old disks, a bare majority, conflicting logs or fast clocks | They demand the wait, take the operator's step, and then demand what they did |
| The other tests of `recover` and `restore` | A named refusal became `TwoLogs`, or the entries are now kept. `--yes` became a token |
| IDs, imports, late posts, feeds, receipts and the deny list, with their models | They demanded what issue 36 calls a bug |
| E117, E119, A170, A171 | A seed or an old release no longer showed the fault, so a script, a figure or a second seed does |
| A179 | The fault was the simulator's. Disasters now count a hidden superblock as other runs do |
| 22 mended review scripts, and their wrapper | Only set-ups changed: tokens, waivers, flags, and how to tell that the window has moved |
| Each look-up of pruned IDs | The second was quick after the first, so each now goes first once |

A6's script now gives `--archive` when it plans. Without that, the token is refused on each machine and nothing is lost. C9's script no longer makes
a refusal that hides a payment; `a_refusal_in_the_window_does_not_hide_a_payment_before_it` does.

## Tests that are gone

77 names are gone. Most were renamed or merged. These have no successor:

| Tests | Verdict |
|---|---|
| `the_copy_of_the_deny_list_is_kept_current_…`, `a_copy_of_the_deny_list_that_cannot_be_replaced_…`, `another_ledgers_copy_…`, `nothing_is_taken_from_the_copy_…` | The copy is gone |
| `a_plan_that_has_not_read_a_long_history_…`, `a_quick_search_leaves_out_…`, `a_scripted_restore_reads_a_long_history_…`, `a_long_search_names_…` | The flags are gone |
| `an_environment_is_sent_in_a_frame_…`, `a_replica_is_rebuilt_beside_an_earlier_build_…`, `a_first_commit_does_not_wait_for_peers_…`, `clusters_of_six_…_as_the_previous_release_does` | Those releases are gone |
| `rule_12_a_backup_counts_no_ack_from_an_earlier_view`, `an_uncommitted_batch_that_a_silent_replica_…` | The code is kept, and nothing reaches it |
| Both `known_bug_a181_…`, and A178's seed | The wait is now the rule. A178 keeps its scripted test |

## Bugs marked fixed

B30, B40, F11, A163, A164 and A193 pass with their old assertions. A31, A182, B3 and E44 have new tests that demand the wait, the copy or the refusal.
**A14, A181, E115 and B73 still do not serve:** the promise changed. That is fair for B73, since no process that has served is left, but its status said only "fixed".

## Planted bugs

Rules 1 to 19 each have one. By their titles so did every guarantee but two, which now have: a call ends in time, and no input crashes a replica.

442 were planted, in several runs. **18 were missed, although every patch still applied.** 16 of those are now caught, and two are retired.

| Missed | Why | Now |
|---|---|---|
| `rule-09-truncates-twice`, `rule-09-keeps-what-is-beyond`, `rule-11-only-the-starting-log` | The tests had run without commit records | Each test isolates its rule again |
| `rule-03-no-grace`, `rule-03-three-suspects`, `restore-forgets-a-readable-epoch-marker` | The rule had moved, and the patched line no longer decided it | Remade where the rule is |
| `rule-03-two-caught-up`, `rule-06-three-promises`, `rule-18-raise-refused-with-inherited-copy`, `restore-the-primary-seals-before-it-knows` | `choose`, or the wait for denials, guards it too | The patch removes both guards. The last has a new test |
| `rule-03-a-forgotten-view-is-led-again`, `rule-17-a-vouched-commit-is-not-reported` | The wait for a log hid it | The test checks the view, or what the operator is offered |
| `time-a-contradicted-memory-is-kept` | The test's start waited for the time, so its fault never happened | The operator ends that wait |
| `prune-on-an-old-read-back`, `archive-only-the-inspected-blocks-are-mended` | The survey finds missing objects | Tested with damage alone |
| `archive-splicing-ignores-the-last-archived-block` | The store's record came between the payments | The test waits for it first |
| `rule-12-an-old-reply-rules-out-a-commit`, `sites-a-batch-is-known-by-its-length` | They matter only if backups count acks | Retired |

The other 51 were not run. Most of their tests are the command's, and eight are the simulator's. Nor were all run at once.

## Still weaker

- **`recover` warns where it refused,** if no disk names a store, or if a record of a fork is all that is left of the other log. It takes the token, and in the first case `--gone`.
- **Planning again after an interruption gives another token.** The saved plan must be resumed.
- **The fuzzer no longer reaches `ack` and `batch-slots`,** and is not required to reach wire version 12's messages.
- **Random runs accept a doubt about a lost tail on the replica's word,** and any doubt beside one old disk. They cannot show that such a wait is needless.
- **Pinned seeds draw other histories,** so they may no longer reach the faults that they were kept for.
- **Two workloads changed after they failed.** Random copies are no longer made with a batch in flight, which the checkers could not classify. The black box's `room.py` dates its transfers.
- **`status --wait` is no longer checked** beside a replica that was given another store.
- **One replica with the wrong store can halt a cold start,** as issue 37 decides.
