# Listing what a plan did not read

## The problem

Three reviews in a row found silent losses in `recover` and `restore`. None was a block that a plan had read: the checker catches those. Each was a cluster or a store that the planner
had left off the list of unread sources. It built that list from the logs that it had seen, and then excused entries by generation, by an unchanged disk, or by a store's ID.
Each review's fixes added an exception, and the next review found the gap between two of them (H13 to H16, H18, H36).

## The decision

The default is inverted, and has moved to the checker. Anything that any source names is listed, unless it was read or the kept log has accounted for it.
[checker.md](../docs/design/recovery.md#the-census) has the rule. A plan stores its census, and the next plan trusts only the census of the incarnation whose log it keeps.

Deleted: `rivals`, `unreplaced`, `has_twins`, `newest_generation`, `unread_stores`, `records_stores_after`, `locked`, `old_replicas`, `surviving_members`, the cautions `ReplacedDisks`,
`NoArchive` and `UnreadRecovery`, and the rule that let a stored plan be resumed with other URLs.

## Options

| Question | Chosen | Lost |
|---|---|---|
| What settles an earlier cluster? | The census of the kept log's own plan | Nothing ever: each plan would need `--gone` for all its ancestors. Any `superseded` object: the plan that wrote it may be the one being undone |
| Does a disk show that its replica has stopped? | Only if a recovery takes it over | Always: a snapshot passed for a replica. Never: four copies can be started without `recover` anyway, so that would stop no second ledger |
| Which cluster does `--gone 2` mean? | The kept log's. Others need `2@N` | All: the flags of a first restore, typed again for its undo, would vouch for the cluster that it made |
| Is a disk that an abandoned recovery never reached a witness? | No | Yes, as before: that is H18 |
| Does `--yes` remain? | Yes, where a cold start would serve | Removing it. See below |

## What stays unknown

A plan that reads no store leaves no trace in its sources. A later plan from the old disks and a store cannot know of it, and neither can a cold start. So every plan lists that there may be such a cluster, and
a plan with no store says that later ones will not know of it. Marking the salvaged disks would not close this, since they may be copies or be mounted read-only.

## Costs

- A plan follows the kept log once more, which is at most about an epoch. This was not measured.
- `--yes` needs level 4 and an archive. A restore without an archive needs `--gone` for a majority.
- A store that the last plan read, and that has been dropped since, needs `--gone` once more.

## The simulation

`crates/sim/src/random/sites/` draws four rounds of restores, recoveries and undos, and checks up to 48 plans for each seed. Each incarnation runs in a world of its own, made by replaying its parent's steps,
since the checkers follow one log. The NOT KNOWN items would cover any loss, so the oracle accepts one only if the disks really are copies, or the cluster's plan really reached no store that was read.

Five of the first 140 seeds failed. The one that was read was the oracle's fault: a recovery from copies had not yet run, and its disks were recovered again. They were still copies, and the first plan's list had covered that.
With that allowed, seeds 0 to 199 pass. It draws no damage and no change of stores or size, and does not exercise the fence or the command line.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### The census

For a plan, the checker also lists what was *not* read. It starts from names, and takes each for something that may hold payments.

| It takes every | That is named in |
|---|---|
| Incarnation, as a cluster that may have run | A store's keys or `superseded` objects, a superblock, a `recovery-` or `superseded-` file, a `Restored` entry, or a listed cluster's plan |
| Member of such a cluster | Its latest roster in a superblock or in the log since the checkpoint, or a store's records of addresses |
| Store | The kept log, the newest checkpoint and later entries of a source that holds more than that log, a listed cluster's plan, a disk's note, or the command |

Rehearsals aside, a name stays off the list on two proofs only.

1. **It was read.** A store must match by URL and by ID, since a copy has the ID and an emptied store has the URL. A disk stands for one replica: of the incarnation that it last ran in,
   and of any that has begun to take it over since.
2. **The kept log has accounted for it.** Either the log dropped that store, or the cluster or the unread store is in the census of the plan that began its incarnation, and the log's hashes lead back to that plan with no hole between.
   Such a cluster is *settled*, and is still named under NOT KNOWN. It comes back if a store has entries of it that this plan did not list, or if any disk is still its own.
   A plan with no list, such as an earlier release's, settles nothing. One with no origin in a store and no disk may have been cut short, and settles nothing new.

Neither a generation, nor a missing upload, nor an unchanged disk is proof that a cluster never ran. The caller decodes superblocks and stored plans, and the checker finds the names in keys, files and logs by itself.
So a plan that the caller overlooks still leaves its cluster on the list.

What no source can show is an item too: that the disks or stores may be copies, that a cluster may have left no trace in these sources, that a cluster of which under half was read may have other members, that no store was read or recorded, and that a listed cluster's plan is lost.
<br>`census.rs`, `names.rs`.
