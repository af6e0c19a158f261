# A third review of `recover` and `restore`

A model that wrote none of mendlog reviewed them at d23b6e38, after [the second review](2027-01-08-second-review-of-the-planner.md), with the same question.
**It found silent losses: 1 and 2 below.** In 2, 3 and 4, two ledgers paid. So this is not one of the two clean reviews that the planner needs. **All six faults are open,** as H13 to H18 in this order. All but H13 have an expected failure.

Each was found by reading, and reproduced once with six real replicas on one machine: a debug build, level 4, the tiny geometry, no TLS, and S3 servers in memory.
The fixes are proposals, and none was tried. Files are under `crates/offline/src/restore/` unless a crate is named.

In the steps, `old/*` is six directories, of a ledger that has taken 10 payments and archived them if it has a store. Each restored cluster has new addresses.
A plan is confirmed with its token unless it says `--yes`. To *run* a cluster is to start it and give `mendlog open`.

## 1. A silent loss: the other site recovered in place

The ledger has stores A and B. Two sites act at once, and one store refuses writes. The last step follows the runbook.

1. Stop the cluster. With B down, `restore --archive A --gone B --data a/*`. Run it, pay 5 times, let that upload, and stop it.
2. With A down, `recover --archive B --gone A --data old/*`. Make B refuse writes. Run the cluster, pay 20 times, and stop it.
3. With both stores working, `restore --archive A --archive B --salvage a/* --from-incarnation N --data new/* --yes`, where N is the incarnation that step 1 made.

**`--yes` passed.** The plan had no GIVEN UP, no NOT READ and no warning, and said that six witnesses showed where the log ended. `open` and `archive verify` passed.
The 20 payments were gone, although B held the recovery's plan.

**Cause.** `Chooser::unreplaced` finds twins among the claims, and a recovery that has uploaded no block makes no claim. `Caution::UnreadRecovery` needs
`generation > chosen.newest_generation`, and here the two are equal. The case falls between the first review's fix 3 and the second's fix 1.

**Fix.** Count every stored plan that nothing has superseded, in place or not, as a cluster that may have run. Take `unreplaced` and `newest_generation` from those as well as from the claims.
Only that plan's own disks can show that it never ran. Changing `>` to `>=` is not enough, since `is_its_disk` also compares generations, and would accept the other site's disks.

## 2. A silent loss: an undo without an archive

The ledger has no store. The steps follow "Undoing a restore", and nothing fails.

1. Stop the cluster. `restore --salvage old/* --to-position 9 --data a/*`. Run it, pay 20 times, and stop it.
2. `restore --salvage old/* --from-incarnation 0 --data b/* --yes`, and run it.

**`--yes` passed,** with nothing listed, no warning, and six witnesses said to show where the log ended. The 20 payments were gone. The runbook says that
"the plan lists whatever the new cluster logged as given up". When `a/*` was started again, both clusters paid. The plan does say that nothing can stop "the old cluster".

**Cause.** A restore only reads the disks that it salvages, so without a store it leaves no trace. `cautions::find` drops `Caution::NoArchive` if every disk is a witness.
The second review's fix 7 needs a store.

**Fix.** If no store was read, always need the token, and say that an earlier restore from these disks would not show. With `--from-incarnation`, count no witness, and list
the replicas of any later incarnation as not read. Correct the runbook's sentence. Writing `superseded-N` to each salvaged disk that allows it would also fence them.

## 3. Two ledgers: a copy of a store stands for the store

The slip is to give the URL of a backup or a lagging mirror.

1. Copy every object of store A to store C. Pay 20 times, let that reach A, and stop the cluster.
2. `restore --archive C --data new/*`, and run it with C.
3. Start the old cluster with A, as a reboot would.

**A was on no list, and neither `--gone` nor `waive-store` was asked for.** The plan said that the old cluster "is told to stop". Both clusters paid, and still did 12 s later, each with a working store.
The new one lacked 20 archived payments, and passed `open`, `status --wait` and `archive verify`. The plan did list the six replicas, and said that payments may be lost.
`docs/guarantees.md` says that a replaced cluster does not serve unless the operator waives the store. With `--salvage old/*` the disks named A, and the old cluster did not pay.

**Cause.** `Pool::unread_stores` matches a recorded store by its ID alone, which a copy shares. So `superseded` goes only to the copy.

**Fix.** If the ID matches and the name does not, list the recorded name as not read. The operator then gives it too, or declares it gone. A store that has really moved would need that flag once.

## 4. Two ledgers: an earlier cluster's addresses show that the newest has stopped

The slip is to leave the mistaken cluster running.

1. Stop the cluster. `restore --archive A --data a/*`. Let the new machines read A but not write to it, as with a wrong key. Run them, and pay 20 times. Then cut them off from A.
2. `restore --archive A --salvage old/* --from-incarnation 0 --data b/*`, with no `--peers` or `--addresses`, and run it.

**The check that the old cluster has stopped passed with no `--gone`, while all six replicas ran.** Both clusters then paid. The plan did list those replicas as not read, and said to stop any that cannot reach the archive.

**Cause.** `Roster::addresses`, in `archive`, returns the records of every incarnation without saying whose they are. `OldCluster::ask_all`, in `cli`, counts them by replica number.
The running cluster had recorded none, so refusals at incarnation 0's addresses stood for it.

**Fix.** Keep each record's incarnation. Ask at every address, but count a refusal only for the cluster that recorded it, and need a majority of each cluster that may have run.

## 5. A false statement: a plan shows the wrong "from incarnation"

1. Pay 1,300 times, so that the store has a checkpoint. Stop the cluster, and `recover --archive A --data old/*`.
2. While A refuses writes, run the cluster, pay 20 times, and stop it.
3. `restore --archive A --salvage old/* --to-position P --data a/*`, where P cuts off the last 10. It keeps the recovered log, but says "from incarnation 0".
4. Undo it with that number, as the runbook says: `restore --archive A --salvage old/* --from-incarnation 0 --data b/*`.

The undo gave up all 20 payments, and brought none back. It listed them. The number was right when the recovered cluster could upload.

**Cause.** The summary and `parent_incarnation` print `Plan::parent`, which is the owner of the base checkpoint. `--from-incarnation` means the incarnation whose log is kept.

**Fix.** Print the `parent` of the plan's `Restored` entry, which `keeps_named_log` already uses.

## 6. An unlisted loss: a second recovery, from copies made before the first

1. Stop the cluster, and copy its six disks. `recover --archive A --data old/*`.
2. While A refuses writes, run the cluster, pay 20 times, and stop it.
3. Put the copies back, and repeat the recovery.

The plan listed nothing and gave no warning, although A held the first plan. The ledger opened by itself without the 20 payments, and `archive verify` passed.
The plan's usual sentence about four or more old copies covers this, so it is not counted as silent. The first review's fix 3 makes `restore` warn of the same thing.

**Cause.** In `cautions::find`, `is_its_disk` takes a disk that is unchanged since the first survey as proof that the first plan never ran. A copy is unchanged too.

**Fix.** Drop that exception. A plan that replaces an abandoned one would then carry a warning, and a recovery needs its token anyway.

## What held

| The second review's fix | With six replicas |
|---|---|
| 1, two sites | Held when both had restored: no witness, every replica listed, and `--yes` refused. See 1 above |
| 2, late uploads | Held on a ledger written by bd276b04. `open` and `archive verify` both listed five late payments |
| 3, unreachable addresses | Held. Six disks were not enough while connections to their addresses timed out |
| 4, a store left out | Held for an undo: a store that only the undone cluster had used was listed. Not tried with a hole |
| 5, a fork before `open` | Held. `open` gave no token, and asked for a new plan |
| 6, an undo into the same directories | Refused. With no `--from-incarnation` and no target, the command resumes the mistaken plan, and prints its losses |
| 7, old disks as witnesses | Held with a store. See 2 above |
| 8, the shorter branch | Held. A cursor at position 15 was accepted, and those at 16 and 20 were sent back to 15 |

- Each command was killed at six points while it wrote to the disks: as a plan's file, a superblock or a log file changed. Three disks had survived, and 20 of 30 payments were in no store.
  All 12 were run again, kept the 30, and took another. These were process kills, and no unsynced write was lost.
- With TLS, a restore beside two running replicas was refused, although `--gone` named them. Once they had stopped, it kept every payment and opened.
- A restore or a recovery, then a mistaken `--to-position`, and then its undo kept every payment while the store worked, with and without a checkpoint.

Twenty earlier tries at the kills, through `strace`, timed out and show nothing. Two more were seen to hang in the traced command. The cause was not found, and no untraced command hung.

Faults 1 to 4 and 6 are all in deciding which clusters and stores may exist, which the checker does not check. No plan dropped a block that it had read without listing it.

Not tried: receipts, load, power cuts, damaged sources, saved surveys, and other numbers of replicas.
