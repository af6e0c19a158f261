# A seventh review of `recover`, `restore` and cold starts, and of the changed tests

A model that had written none of this reviewed the fixes of [the sixth review](2027-01-08-sixth-review-of-the-planner.md), fb2cca7d, and the tests that changed from 976e67a4 to 6ae67f49.
Both verdicts were written before any fix.

## The planner and cold starts

**It is not clean.** In 1 to 3, payments that a store held were lost with no wait and no token. 4 and 5 lose nothing, and 976e67a4 has neither.
Each was found by reading, and reproduced with real replicas on one machine: a debug build, the tiny geometry, file stores, and level 4 unless stated.

| | Steps | Result | Cause | Proposed fix, not tried |
|---|---|---|---|---|
| 1 | At level 3, with no archive, pay 10 times, snapshot the disks, and pay 20 more. Recover, add a store, and let it fill, with no new payment. Start the snapshots with that store | They served a balance of 10, and took payments. The right disks then paid too | `last_upload` excuses an incarnation whose last block is its plan, whatever precedes that | Excuse it only if the plan's kept head is in this log |
| 2 | The steps of 1, with five payments after the recovery. Before the last step, delete one object: the new incarnation's origin | The same. The sixth review's second fault also returns if the old incarnation's origin is deleted | `has_other_cluster` walks `Roster::incarnations`, which ignores the other keys | Walk `Roster::named` |
| 3 | Add store B while 4 and 5 are down. Archive 20 payments that A lacks. Restore from 4, 5 and A. Start 0 to 3 with both stores, and 4 and 5 with their old settings. Send `open` to 4 | It opened, and paid without the 20. A cold start of all six with both stores passed. It was the same at level 3, and if 4 had no store at all. The status said only that the settings differed | `OpenGate` reads one replica's stores. A cold start leaves a closed ledger to that gate | Refuse while a peer or the log has a store that this replica lacks |
| 4 | A copy replaces 5 by 6. Recover real 0 to 4, salvage the copy's 6, and name the real branch | The payments were right, but member 5 was retired for good, and 6 had its seat. The plan did not say so | `brought_up_to_date` takes the roster of any disk | Leave out disks whose commit point is off the kept log |
| 5 | Replace 3, 4 and 5, each while it is down. Start cold, and pay. Recover the six current disks, and salvage the three retired ones | It refused for "different logs", and offered three prefixes of the one log as branches. It planned without those three | `has_denied_start` counts the retired disks as deniers | Deny no start that three voters have |

A store that a recovery did not read, and that was waived at the first start, halted the cluster on its return in one run of five. The other four went on without its 20 payments, and `archive verify` failed.
`docs/design/start-up.md#when-a-cluster-may-serve` states that limit. But `docs/operations.md` says that the cluster halts, and `docs/limitations.md` says only that a waiver takes the operator's word.

### What held

Four clients paid until the log had been pruned. Two replicas were killed and both stores failed, and then everything was killed. One to three disks were emptied, and the others drew one of:
no harm, no superblocks, garbled blocks, a cut log, or deleted tables. Each directory got the plan from its own command, and a recovery planned from saved surveys.
Every acknowledged payment was in the new log, by position and ID, and each cluster paid after one more cold start.

| Command | Founded by | Acknowledged in each run, with TLS | Without |
|---|---|---|---|
| `recover` | This build | 15,800 and 20,650 | 41,140 |
| `recover` | bd276b04 | 22,170 | 29,090 and 41,110 |
| `restore` | This build | 21,040 | 29,860 |
| `restore` | bd276b04 | 24,200 | 44,020 |

- The sixth review's own steps for 1 to 4 and 6 now halt or are refused.
- No cold start halted wrongly in a chain of six recoveries and restores, three by bd276b04.
- A store that a restore had declared gone, and that returned with entries which the plan had given up, halted nothing in four runs. By reading, the race above could halt it.
- A voter that had missed a cold start and three changes of members was the fourth within 1.3 s, in four runs. So the seventh fix caused no stall.

Not tried: S3, power cuts, receipts, and sizes other than six.

## The fixes

Another model made these. The review's seven reproductions showed each fault just before them, and none after. The fixes have had no review of their own.

| | Fix | Test |
|---|---|---|
| 1 | `last_upload` goes back through the plan's blocks, and excuses them only if they continue this log. As elsewhere, a point before the last archived epoch is not compared | `a_log_that_ends_with_its_plan_halts_only_disks_that_lack_what_it_kept` |
| 2 | `has_other_cluster` walks every incarnation that a key under `incarnations/` names | `old_disks_halt_for_a_recovered_cluster_whose_origin_is_lost` |
| 3 | `open` is refused while the log records a store that the replica lacks, or a peer's last gossip has more stores or another one. It also needs gossip from a majority. `Restored` clears the log's record, so a store that was declared gone blocks nothing. A rehearsal is exempt | `a_replica_that_lacks_one_of_the_clusters_stores_does_not_open_the_ledger` |
| 4 | A plan takes no roster from a disk whose commit point is off the kept log | `a_recovery_takes_no_roster_from_a_disk_of_another_branch` |
| 5 | No start is denied that a majority of the seats have. The review's three voters would have let three of a copy's disks outvote three right ones | `retired_disks_do_not_deny_a_cold_start_that_a_majority_have` |

The third uses the last gossip, however old, since fresh gossip can lapse under load. The cost is a restart if a peer with other settings has gone for good.

What is left:

- The second test at first deleted only the origin, and failed with the fix too. Simulated replicas record no addresses, so no key was left. It now adds such a key, as real replicas do.
  A store that has lost all of an incarnation's keys under `incarnations/` still hides it. `Archive::next_incarnation` would find it by its blocks, but one more listing in each cold start moves the pinned seeds, so that was not tried.
- A store that only replicas which have been down since the restore name is unknown to the one that opens the ledger.
- The waived store is unchanged. `docs/operations.md` no longer promises a halt for it.

## The changed tests

**They are as strict as before, except for two narrow allowances in the simulator's checks of liveness.** No check of safety was loosened, and no golden line changed.
A script compared the body of every Rust test, and found 38 that had changed, been merged or been renamed. These, the simulator and the black-box checker were read, and not run.

| Change | Verdict |
|---|---|
| 75ed6e99: a leaver or a successor is no witness when the core is chosen | Weaker, at odd sizes only. It applies from the moment that a change is requested, even one that is never logged. The core gets another member, so nothing checks that the smaller core would wait and say why. A stricter form would keep the core, demand service or that wait, and then end the wait |
| 576add83: a rolled-back note of cold starts is a cause for a wait | Weaker, and justified. It needs the note to differ from the image's, and ends once that replica has caught up. Service and safety are still demanded after the wait. Neither allowance has a scripted test |
| The sleep of 4.5 s in `cli/feeds.rs` | As strict. The tail now keeps four seconds, by the entries' own times, and the fallback is still demanded. A slower machine only widens the margin |
| `cli/recover.rs` gives `--gone 0,1,2` | As strict. It demands the refusal first, and then all that it did |
| One uploader in place of three, and the bound on downloads before pruning | The first follows the design. The second is still one reader's count |
| The simulator counts side records as commit records | It follows the design. It decodes them with the product's `commit_with`, so it would share a mistake there |
| The simulator's surveys of the archive begin at once | As before. Only one scripted test has the shipped delay |
| Merged tests, shared set-ups, the console, the split planted bug | Every case and assertion is kept |
| The black-box checker | `slowed` is set only by new faults, and `predatesPrivacy` is narrower |

The three mended scripts for B12 (`lagging`) and B20 are as strict as their originals. They only add `--gone`, and in one a token in place of `--yes`.
The originals stop in their set-up, and the copies pass. B12 would pass on any refusal, so its output was read: "the restored cluster has been started".
