# Making one ledger, and only one, from the archive

## The problem

After a disaster an operator has one or two object stores, perhaps some disks, and six empty machines. The restore must keep all
that can be kept, say truthfully what is lost, and give all six the same log. The old cluster may be partly alive, the stores may be
lagging or wrong, and the operator may run the command twice, or in the wrong directory.

## Plan once

| Option | Why not |
|---|---|
| Each machine restores to the end of the archive | The archive may grow between two machines, and only one of them has the old disks |
| Restore one replica, and let the others rebuild from it | A majority must hold the log before a view can form, and an empty disk must never count |
| **Make a plan once, store it in the archive, and carry it out anywhere** | Chosen |

The plan has a hash for each 4 MiB of the log, so any machine can fetch any part from any source. The new incarnation is a hash of what
is kept, and so it also serves as the token that confirms the plan.

## Reusing `recover`

`mendlog recover` already chose a log from stopped disks, and proved when nothing acknowledged was missing from it. Salvage calls that
planner and copies the result, so there is one proof. Both commands stay: `recover` works in place and copies nothing, and `restore`
never writes to a disk that it was given to read.

## Closed at first

A restored ledger is missing its last payments, and its clock is hours ahead of its log. If it opened by itself, it would expire every
hold at once, before anyone had looked. So a `Restored` entry closes it, and an `Open` entry opens it. A flag on the command line
would have been lost at a restart, and could differ between replicas.

Positions after the fork are used again. Skipping them instead would have needed to know how far the old cluster got, which is the very
thing that was lost. So a feed's cursor carries an incarnation, and one from beyond the fork is refused.

## Stopping the old cluster

The restore writes a `superseded` object, which replicas poll for. A lease in the store would also stop a cluster that cannot reach the
store, but then an outage of the store would stop payments. We chose payments, and the runbook says what the operator must do instead.

## The S3 client

`object_store` with its default HTTP client brings a second TLS stack. We use it only to sign and parse, over the hyper and rustls that the
server has, and it adds about 6 s to a build. For tests, `s3s-fs` as a dev-dependency took 19 s to compile unoptimized, against 2 min 18 s
of processor time to install it. These were timed on a busy machine.

## What the simulator found

The scripted scenarios passed when they were first run. Restores in random runs then found three faults in the first 2,000 seeds:

- **A restore that was killed and then lost power could not be run again.** The second run saw the first one's marker, which had not
  been flushed, and began to copy. The power cut took the marker and left the blocks, so the directory looked like somebody else's.
- **Salvage gave up if one block had no intact copy.** It read backward from the end, by parent hashes, so one hole hid everything before it.
  That is just the case in which a cluster has stopped with `DATA_LOSS` and needs a restore. It now goes forward to the hole.
- **An empty second store made a damaged checkpoint look like an outage,** because a reader takes an empty store to be unmounted. The plan
  now leaves such a store out, and warns.

With Ceph at 150,000 transfers a second, eight restores lost at most 0.41 s, and five that were given three disks lost nothing:
[results](results/2027-01-02-restore.md).

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### Writing the disks

Each disk first gets the file `recovery-N` with the plan, so that an interrupted run can be resumed. It ends with the superblock of a replica whose view started from the kept log,
so the first start is an ordinary cold start.

**In place,** the members are those of the latest roster in the superblocks or the kept log. Each disk must be as it was surveyed. Every block beyond its commit point that is not kept is copied to that file. A *holder*, whose commit point is within the log that the plan has read, gets the rest of that log and the entry, and any history that it lacks and a salvaged disk has.
Any other disk gets a ceiling that includes the entry, so no view forms without a holder. Until a view forms, a new survey reads the old superblock from the file, so a better plan can replace this one.
If the archive shows that the new cluster has run, a further disk counts as empty, since it may be a snapshot.

**A new disk** gets the checkpoint and the log after it, 32 objects at a time. If a table has no intact copy, the disk leaves that table's epoch to the archive, or else starts from an earlier checkpoint (`crates/offline/src/restore/copy.rs`).

| A disk that has | Is |
|---|---|
| Nothing | Claimed, unless the archive or another of the disks shows that the new cluster has formed a view. It would then be an old disk |
| This plan's file, unfinished | Resumed, on the same condition. Started as it is, it counts as empty |
| That file, finished, and a superblock | Left alone |
| Anything else | Refused, before anything is written to any disk or store |

The new cluster cannot start without a record in the anchors, and each run reads a majority of them. A disk that was being filled when it started counts as empty.
A cluster whose log records no store can start unseen. So each of its directories first takes its seat, by an object in the stores, and a directory of another machine for that seat is refused.
A directory of such a plan that is written away from its machine is marked, and no replica with a founding file starts on it.
Each machine also records in its state directory that it has installed the plan, and its second disk then counts as empty. With no state directory, so does a disk that comes after enough for a start.

A plan that runs with a replica's own settings binds that disk to the machine. The new cluster's first start records the rest.
<br>`marker.rs`, `in_place.rs`, `install.rs`, `seats.rs`.
