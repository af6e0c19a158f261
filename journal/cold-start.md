# A cold start waits for its stores

## The problem

B30, B40 and B73 were open, and the first two were called impossible to fix. Each argument assumed that a start must serve before its store answers.
Real processes showed four more ways in. A restore that reached one of two stores did not stop old replicas that reached the other. An unmounted share
answered as an empty store. Six plain restarts lifted the halt on old disks. Four disks of a trial ledger served it.

The owner decided that a cold start waits, and that a running cluster never does. So there are two questions: which starts are cold, and what is an answer.

## Which starts are cold

| Option | Why not |
|---|---|
| Guess from gossip, as before | Gossip can be lost or overtaken. The guess needed a module to correct it (`warm_view`), and still had B73 |
| Each process waits for the stores once | A rolling restart with a store down would stop the cluster |
| The view change's own flag: fewer than three caught-up voters | Right for one view only. Replicas catch up in a waiting cluster too, so its second view looks warm. That is how restarts lifted the halt |
| Keep replicas from catching up until the stores answer | The flag would be right, but there would be no view in which to commit the operator's decision, or to apply the log that names the stores |
| One cleared voter is enough | It may have been cut off and lag, beside three old disks |
| Record "cleared" on the disk or in the log | An old disk brings back an old record |
| **Three voters or members that have been caught up in a cleared view** | Chosen. It is the view change's flag, closed under restarts |

Members count as well as voters, so that a running cluster does not wait because one healthy replica voted late.
The first draft named a view by its number. Old disks reuse view numbers, so a replica that was cut off could have cleared the wrong view 7. Views are now named by their voters too.
The first draft also let any replica clear a start. One that was started without `--archive` would have done so at once, so the primary decides, on four replicas' reports.

The previous release sends no such message. During an upgrade it counts as having served if it was serving when first heard. That is the old guess, but only for its own processes.

## What is an answer

- **The check runs after the view has formed,** against the chosen log. The first look ran beside the view change, against each disk's own end, and needed rules for heads that differ.
  Waiting made the race pointless. The cost is about eight calls in series at a cold start.
- **Any other log contradicts,** and not only one that continues ours. Before, a fork from before the commit point was taken to be a copy's. But our disks may be the copy's.
  This makes the command necessary after a copy has written to the store, which the alert on a forked store gives time to prepare for.
- **What is listed and cannot be read is no agreement.** It is a wait for that store, which can be waived, and not a halt.
- **An empty store that the log does not record is new.** Always asking for a waiver would be safer for disks that are older than the archive itself, but every restore to a new store
  would then wait. That gap is listed among the limits.
- **A new founding waits too.** Its ledger ID is fresh, so it cannot be old. But six formatted disks beside a store that is down are exactly a foreign ledger.

## Ending the halt

Any entry would end the halt, since the store would no longer continue the log. But under the stricter rule every later cold start would halt again on the same fork.
Three ways to say what was given up were considered. The store's own `forked` marker can be written by a copy. The end of the other log needs a listing of all of it, which may be a year's.
A time needs one number: a block that descends from the decision cannot be stamped before it. So `AcceptDisks` carries a time, and an error in a clock can only cause another wait.

## The founding, off the disk

A required `--founding ID` cannot work at the first start, which draws the ID, and would need editing after each restore. So the replica writes a file beside its TLS key when it first serves.
The cost is that the first start, on a new machine or after the upgrade, trusts the disk. Copying the file with the keys closes that.

## `Permits`

Fourteen predicates were combined differently for writes, reads, retries and receipts. Receipts and retries had been left out of the checks for old disks, which nobody had chosen.
`Permits::decide` now combines them once, and receipts share the permit of reads. A closed ledger is still refused by the sequencer, because that depends on the unapplied log.

## What the tests found

- **A waiver must not be final.** The first version never asked a waived store again. Two older tests showed that this was a step back: before, a store that answered late halted old disks.
  Now the store is asked until it agrees, and a contradiction revokes the clearance. Stopping the process that finds it would have been simpler, but it would have rejoined its running peers and forgotten.
- **A full disk that vouches for a view is never anchored.** It was not counted among the four reports, so a cold start beside two full disks answered no read.
- **Below level 4 the decision was first logged as `AcceptArchiveLoss`,** which only a client may send. That would have tripped an assertion. It is now an `Archived` entry for no epochs.
- **B73's own scenario still waits.** If every `Clearance` message is lost until fewer than three served processes are left, nothing tells that from a cold start.
- **A plain copy of a cluster waits for the real store,** even if it is given one of its own, because its log records the real one. Three review scripts make such a copy, and need a waiver in their set-up.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### Comparing a store with the log

In a cold start, each replica compares each store in its settings with the view's log, including the tail that the view has just committed. It does so again every few seconds while the cluster waits.

| The store | Then |
|---|---|
| Holds nothing that the log lacks, or is empty and not in the log | It counts as an anchor, if it is one |
| Is down, is recorded and empty, holds another ledger, has lost its identity, or lists other entries that cannot be read | It is silent |
| Does not list an object that the replica has just written | It is silent until it does |
| Holds an entry that the log lacks, after the last archived epoch | The cluster halts |
| Holds the log of another incarnation, of this generation or a later one, unless that adds only its plan to this log | The cluster halts |
| Has an earlier incarnation's entries that the log lacks, and that no plan in the log and no `mendlog open` gave up | The cluster halts, unless such a plan knew of that incarnation and declared that store gone, or the ledger is closed. `mendlog open` then lists them |
| Has a `superseded` object for this incarnation | The replica marks its disk, and exits |

In a running cluster, each process compares a store before its first upload there, and again if the store loses objects or an audit finds another log in it.
If the store contradicts the log, the clearance is *revoked*: every process forgets that it has served, and the primary resigns. The next view is a cold start, which waits for the finder to look again, and halts.
A revocation names the cold start whose clearance it ends, so one from a replica that has missed a later cold start ends nothing.
An earlier incarnation's entries that turn up in a store which the open ledger has compared are only a warning until the next cold start.
<br>`crates/replica/src/archive/start_check.rs`; `crates/replica/src/archive/comparison.rs`; `crates/replica/src/fencing/revocations.rs`.

### The halt

Every replica that hears of a contradiction records the length of the log in its superblock. The halt applies to any log that is no longer, even if the store has
since gone, been dropped or been left out of the settings. The right disks have a longer log, and are compared with the stores afresh.

Only a plan ends the halt, since going on would use positions twice in one incarnation. The status names `mendlog recover --branch` with the disks' last block.
If an earlier release has logged `AcceptDisks`, cold starts still ignore other logs' blocks that are stamped before that entry.
