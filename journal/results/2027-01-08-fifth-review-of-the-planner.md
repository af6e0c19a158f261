# A fifth review of `recover` and `restore`

A model that wrote none of mendlog made this review, after [the fourth](2027-01-08-fourth-review-of-the-planner.md) and [the change to positive evidence](../positive-evidence.md).
It asked whether an operator's slips can lose an acknowledged payment that the plan does not list, or leave two ledgers that pay.
**They can. In 1, 4 and 5 two ledgers paid, and in 2 and 3 the list left out a source of lost payments.** So this is not one of the two clean reviews that the planner needs.
All five were open when the review ended. The fixes are proposals, and none was tried.

Each was found by reading 0f14b97f, and reproduced with real replicas on one machine: a debug build of 6d880aa3, level 4, the tiny geometry, no TLS, and one file store or none.
In the steps, `old/*` is a cluster of six that has taken 10 payments. A store *lags* if it was unusable while the later payments were made. A plan is confirmed with its token unless it says `--yes`.

## 1. Two ledgers: retired members stand for their successors

1. Kill members 4 and 5, and replace them with 6 and 7. Pay 20 times.
2. Destroy members 0 and 1. The other four go on.
3. `restore --salvage old/4 old/5 --gone 0,1`. That `--gone` is true.

**With no archive, the restore passed, and both clusters paid.** So they did after `recover` on those two disks and two empty ones. With a lagging store and a stopped cluster, the restore also passed.
With a current store it was refused. But NOT READ still left out seats 4 and 5, although the kept log had the replacement.

**Cause.** `seating.rs` takes the roster from the given superblocks alone. A member that was replaced because it was down never learnt of that, so its directory counts as read, as a witness and as a stopped seat.

**Fix.** Take the roster from the kept log too. Count a disk for its seat only if enough seated disks were read to show that no later roster exists.

## 2. A silent loss: a standby's disk does not bring back its cluster

This is the fourth review's third fault, with another disk.

1. Add standby 6, and stop the cluster. Restore from the store into `a/*`, run that, pay 3 times, and stop it.
2. With the store down, start the old cluster and give `waive-store`. Pay 5 times, stop members 5 and 6, pay 20 times, and stop the rest.
3. `restore --archive A --salvage a/* old/6`, with `--branch` for the restored log.

The plan listed the 5 payments. **It neither listed nor fenced that cluster's replicas,** and said that six witnesses showed where the log ended.
For the 20 it had only its usual doubt of "whether the cluster has run since it was replaced", which the disk had answered. A plan with `old/5` did list the cluster.

**Cause.** `Pool::facts` drops every disk that has no seat, so the census never sees it. The checker's claim that leaving out a disk can only lengthen the list is false.

**Fix.** Pass every used disk, with an optional seat.

## 3. A silent loss: a standby is never listed as not read

1. Add standby 6, and let the store record that. Pay 20 times while the store lags.
2. Destroy the six voters, and stop the standby.
3. `restore --archive A --gone 0,1,2,3,4,5`.

**NOT READ named only the six, which were really gone.** The plan warned that payments may be lost, but named nothing that could still be given. `open` and `archive verify` passed without the 20.
A plan with `--salvage old/6` kept them.

**Cause.** The census counts seats, and reads no roster.

**Fix.** List each unread member of the latest roster. Also name a seat's holder, since "replica 4" now means a member in the table of disks, and a seat under NOT READ.

## 4. Two ledgers: a restore with no archive is repeated

1. Stop the cluster. `restore --salvage old/* --data a/* --confirm TOKEN`. Run it, and pay 20 times.
2. Repeat the command with `--data b/*`, and with the running cluster's `--addresses`.

**It passed with no `--gone` or `--never-started`, and both clusters paid as one incarnation.** It showed the first plan, with six witnesses and nothing given up.
A fresh plan did list the first cluster. With an archive, the repeat was refused.

**Cause.** The closed disks supply the plan, and `check_never_started` applies only if some directories are left out. `restore` gives `expect_safe` no replicas, so one that runs with this plan counts as harmless.

**Fix.** Need `--never-started` whenever the plan comes from a closed disk and there is no archive. Pass the replicas that are being filled.

## 5. Two ledgers: a start that never serves makes a copy a home

1. Copy the six directories, as a backup would. Pay 20 times.
2. `restore --salvage copy/*` is refused, and asks for `--gone`.
3. Start four of the copies, each alone and for two seconds. Repeat the restore.

**It passed with no `--gone`. With no archive, both clusters paid.** With a lagging store and a stopped cluster, `--yes` passed without the 20, which only the usual warnings about copies covered.
The limitations say never to start a replica from a snapshot, but the runbook begins by saying to try a disk that can be brought back.

**Cause.** A start stamps its directory before it has heard from any peer.

**Fix.** Stamp it once the replica has caught up in a running view.

## What held

Eight clients paid, mostly with attachments of 3,800 to 4,096 bytes, while the store failed and then all eight members were killed. Each acknowledged payment was
sought in the new log, by position, reference and attachment. None was missing, and `archive verify` passed wherever there was a store. Each case ran once, on a busy machine, so the load was light.

| Command | The cluster | Disks given | Acknowledged |
|---|---|---|---|
| `restore` | 6 and 7 had replaced 4 and 5 | 0, 6, 7, and the retired two | 111 |
| `recover` | The same | The same | 156 |
| `recover` | The same, with no archive | The same | 132 |
| `restore` | Killed as seat 4 changed hands | All eight | 68 |
| `recover` | The same | All eight | 70 |
| `restore` | Two standbys | Only the standbys | 38 |
| `recover` | The same | 1, 3, 5, and a standby | 34 |

- Rehearsals cut a log of long attachments at 24 positions, at least 8 of them between entries with one timestamp. Each kept exactly the entries up to its position, listed the rest, and took a payment.
- A store lost its last objects in 7 steps, and its last blocks in 8. Each rehearsal kept a true prefix. Each object that was cut short was listed, though with no positions, and failed `archive verify`.
- Untouched copies needed `--gone`, and a start that was refused for a wrong `--cluster` left no stamp.
- A restored cluster's standby, beside the six older disks and no store, made the plan ask for `--branch`.

Three scripts reached their limit of 120 s while the machine's load was about 80. One had finished its checks. One had made 7 of 12 steps, which are those above.
The third was the first try of 5 with no archive, which was run again with its data in memory.

Not tried: TLS, S3, two stores, receipts, power cuts, saved surveys, pruned or damaged disks, a move of all six members, and other numbers of seats.
The code of `open` and `archive verify` was not read. They were only run as above.
