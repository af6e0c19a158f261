# A sixth review of `recover`, `restore` and cold starts, and a second of members

A model that had written none of this code reviewed it at 976e67a4, after [the fifth review](2027-01-08-fifth-review-of-the-planner.md) and [the review of members](2027-01-08-review-of-members.md).
**It is not clean.** In 1 and 2 payments that a healthy store held were lost with no wait, in 3 and 4 two ledgers paid, and in 5 a copy's payments were kept.
This verdict was written before any fix.

Each fault was found by reading, and reproduced with real replicas on one machine: a release build, level 4, the tiny geometry, no TLS, and file stores.
In the steps, `old/*` is a cluster of six that has taken 10 payments.

| | Steps | Result | Cause |
|---|---|---|---|
| 1 | Snapshot `old/*`, which has no archive. Recover it, add a store, and archive 20 more payments. Start the snapshots with that store | They served a balance of 10, took payments, and `status` passed. The right disks then served too. It was the same after a restore that had declared the store gone | A cold start compares only its own incarnation's keys, and a plan that read no store leaves no mark |
| 2 | Add a store while 4 and 5 are down, and archive 20 payments. Lose the other disks. Recover from 4 and 5 with no `--archive`, and start with the store | The ledger was open, and paid without the 20. The plan had said that there might be stores. Only `archive verify` noticed | The same. A recovery logs its own `Open`, so the gate never runs |
| 3 | Empty the six directories of a trial ledger with `rm DIR/*`, and copy `old/*` into them. Pay 20 times. Restore from the copies | It needed no `--gone`, and both clusters paid | The stamp of a home is on the directory, and outlives its contents |
| 4 | With no archive, kill a restore into `b/*` once it has closed a disk. Restore into `a/*` with a true `--never-started`, and pay. Run the first command again | It passed, even with the running cluster's `--addresses`. Both paid as one incarnation | Directories that hold the plan are exempt from both checks |
| 5 | Restore from three right disks and a standby's disk from a copy that had the same addresses | The plan kept the copy's four payments, with three witnesses and no warning. A voter's disk from that copy needed `--branch` | Only seated disks' lineages are judged |
| 6 | Replace 4 and 5 while they are down. Recover from their disks, four empty ones and the store | Both voted again. This is F9 of the review of members | The new roster comes from superblocks alone |
| 7 | A copy moves four seats to members 6 to 9, which the real cluster adds as standbys. Those machines serve the copy's disks while the real cluster is down. Start real voters 0 and 4, and the rest 8 s later | Real disks stored the copy's roster. With the copy stopped and all six restarted, the cluster did not serve. Four wrong disks are beyond the bounds, but the harm outlasted them | A voter that hears only the copy believes it, and stores its roster before any hash has linked the two logs |

## What held

Eight clients paid while up to two members were replaced, the stores failed, a voter was killed, and then everything was killed during one more replacement. Plans were made from
many subsets of the disks. No plan with enough witnesses lacked an acknowledged payment, and every plan that lacked one named each unread member that had more.
One plan of each run was carried out, and every acknowledged payment was found in the new log, by position and ID.

| Seats | Stores | Acknowledged | Plans | Plans that lacked some |
|---|---|---|---|---|
| 6 | 2, lagging | 1,615 | 57 | 1 |
| 6 | 2, lagging | 3,925 | 115 | 4 |
| 6 | 1 | 985 | 110 | 1 |
| 5 | 2, lagging | 1,985 | 82, and 2 that asked for `--branch` | 5 |
| 6 | 1, lagging | 2,705 | 110 | 4 |

Four more runs gave no result: two met a fault in the script, one its time limit, and one was ended. The machine's load was about 100.

- Two sites filled all six directories of one plan, each naming only one of its two stores, and started with both. In three runs, no more than one cluster opened.
  Only the cold start and the gate of `open` stopped the second, so two that start at the same moment might both pay until they next upload.
- The four machines of 7 did no harm if the real cluster had not added them: while it ran, in a rolling restart, in a cold start, and in a staggered one. With no archive they do serve their own ledger.
- By reading, no majority of retired members can be unaware of its retirement unless disks are old, and no three witnesses can all have missed a seating.

## A limit that the manual did not state

Six snapshots, started with a backup of their store at another URL, served with no waiver. A cold start knows a store by its ID, since replicas may name it differently.

Not tried: TLS, S3, receipts, power cuts, saved surveys, pruned or damaged disks, and ledgers of an earlier release.

## The fixes

The reviewer then wrote these, so they need another review. Each test failed with its fix switched off.

| | Fix | Test |
|---|---|---|
| 1 | A cold start halts if an incarnation of its own generation or a later one has archived anything beyond its plan | `old_disks_halt_for_the_payments_of_a_cluster_that_was_recovered_without_the_store` |
| 2 | Until a store lists an open ledger's incarnation, a cold start also compares the earlier ones that no plan has marked | `a_recovery_from_before_a_store_was_added_halts_for_that_stores_payments` |
| 3 | The stamp covers the superblock's directory ID | `a_copy_in_a_directory_that_once_served_does_not_show_that_its_cluster_has_stopped` |
| 4 | The exemption is deleted. Once a disk is closed, any unfinished directory needs `--never-started` | `without_an_archive_a_restore_is_resumed_only_on_the_operators_word` |
| 5 | Every disk that has the log's end is judged by its lineage | `a_plan_takes_no_payments_from_a_copys_standby_that_three_voters_deny` |
| 6 | A recovery takes the latest roster of any disk or of the kept log. That replaces a special case for salvaged disks | `a_recovery_seats_no_member_that_its_log_has_retired` |
| 7 | A roster from after an unknown cold start is not stored until the log is anchored | `a_voter_that_heard_only_a_serving_copy_has_its_seat_again_after_a_restart` |

| Option that was not taken | Why not |
|---|---|
| For 1, let a cluster that was made without the archive mark its ancestors as superseded | A staging copy with the wrong URL would close the real disks for good. A halt can be lifted |
| For 2, leave every recovery closed unless it read a store | Every ledger with no archive would need a new step |
| For 2, compare the earlier incarnations at every cold start | It would halt for entries that `open --confirm` had given up, and again each time below level 4 |
| For 3, delete homes, and always need `--gone` | It is the only fix for the whole kind: a copy that has served is still a home. But it ends `--yes` on its own, and about a hundred scripts and pages name these commands with no `--gone`. Delete them if another review finds a fault here |
| For 7, refuse a roster whose position the replica's own log has passed | It does nothing if the copy's log is the longer |

F2 of the review of members now has its test, and each guard against a copy's roster has a test and a planted bug of its own.

A model that followed the runbooks found two more waits. An empty founder ignored successors unless a view served, which the fix for F1 had brought in:
`an_empty_founder_is_the_fourth_beside_a_running_successor`. And `recover --save` refused a successor's empty disk. Both are fixed. An empty successor still needs a serving view, and the limitations say so.

The test of 7 later failed once in CI. Its real cluster had committed nothing since the copy, so the voter's log was a prefix of the copy's, and the test passed only if the voter was killed before it had caught up.
That case is not fixed, and is in the limitations. The test now makes the two logs differ, and lets the voter run until it stops by itself.
