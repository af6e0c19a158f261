# One planner for `recover` and `restore`

**The problem (H4, H5).** The two commands each chose a log, and each then ran its own checks for what that choice might lose. Every review found
another source that one of them did not look at, and every fix added a refusal and a flag to skip it. They had grown to 10,359 lines, and eleven more
ways to lose or fork a ledger silently were shown on real processes.

They are now one planner with two outputs, in 8,500 lines. It only proposes a log. An independent checker, of another 1,900 lines, lists what the sources
hold beside that log, and the list is the plan. So **the two together are no smaller than what they replaced,** though the checker also serves `open` and
`archive verify`. [The design](../docs/design/recovery.md) describes what was built. The options below were reasoned about, and not built.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Keep recovery in place? | Yes, as a second output of the same plan | Restoring only: it copies the ledger, and needs a second set of disks |
| Two committed logs | Refuse, and have the operator name one with `--branch` | The longer or the later: a copy of the cluster wins either contest |
| Entries that only a store has | `recover` keeps them | Refusing, as before: the flag that overrode it lost them |
| A saved survey | Carries the end of its log, but is no witness and does not show that its replica has stopped | A time limit: a replica can acknowledge a payment within any limit |
| A store that was not read | Must be named with `--gone` | A warning: a script does not read it |
| A disk that was not read | Is on the list. It must be named only if fewer than four replicas are shown to have stopped | Naming each: every restore from the archive would name all six, which teaches operators to |
| `--yes` | Only with four witnesses, nothing given up, and every store or every disk read | Three witnesses: one may be a snapshot |
| A recovery that loses nothing | Logs `Restored`, and supersedes the old cluster, like any other | A silent one: it let two ledgers run. The price is that feeds must give their incarnation |

## Wrong guesses

The old tools' tests were kept as the specification. They, and the simulated operator who slips, found each of these in the new code.

- **Any intact block in an overflow area can extend the log.** Only one that its replica vouched for can. The others may be a deposed primary's.
- **A longer tail of an earlier view is always safe to keep.** Beside enough witnesses it may be a copy's.
- **The furthest commit point is the best place to start.** A full disk may have vouched for a commit whose blocks are all gone.
- **A hole does not matter if the target is before it.** The log before a hole is not tied to the one after it by any hash.
- **A hole that appears between planning and confirming is harmless.** It may be in the kept log.
- **A disk that is locked has stopped.** That says nothing if it is from before an earlier restore.
- **The kept log names all the stores.** If the operator keeps a copy's log, the real one may name more, so those are required too.

## What it cannot know

A snapshot of a disk looks like the disk. If it is given while the real replica runs, cut off from the stores and from this machine, it counts as
stopped and as a witness. That is why a plan says that it "keeps all that these sources hold", and never that nothing is lost.

The time to plan from a year's archive has not been measured.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### The sources

Every block of every disk and store goes into one *pool*, whatever its incarnation, and is taken by its hash. An incarnation is found
by its origin, its plan, its keys, or another's `superseded` object, so no single lost object or stale listing hides one. A store that
does not answer, or a file that cannot be opened, is an error.

The checker's census says which sources should exist. Each replica and store in it that was not read is on the list by name, and a store must also be declared gone.
An empty store and a blank disk count as not read. A rehearsal's disks are refused, and a rehearsal's log in a store is listed but never kept.

A *survey* is a disk's superblock, as a start would find it, and every block beyond its commit point. A saved survey also carries the log since the checkpoint, the
manifests and the newest indexes, so that it can stand in for the disk on another machine. It may be older than the disk, so it is a witness only if it was saved after
a seal.
<br>`pool.rs`, `contents.rs`, `source.rs`, `survey.rs`, `survey_file.rs`.

### The kept log

1. **Each source claims a committed log:** a disk's commit point, an incarnation's last intact block and newest epoch marker in a store, and a published restore's plan.
   The planner proposes the longest claim of the latest generation. It passes over a restore that never took effect, if that adds only its own entries to another claim.
2. **The disks add a tail.** The candidates are each superblock's head, and each intact or spliced block that ends a batch. The best complete one is taken, by view and then by length.
   If the rule of a cold start, `vsr::choose`, would start from these disks, its log is kept. Otherwise the best one is extended as far as the disks allow, but never over a raise of the level.
3. **The log is followed back** by its parents' hashes to a checkpoint. A restore needs one whose tables can all be had, and ends the log before any hole. A recovery in place keeps
   a hole that a disk has committed, as a lost entry. That disk's earlier blocks show which other disks share its log.
   A hole beyond a restore's target is crossed by the hashes in a later checkpoint's index. Where no hash leads across, only the wanted incarnation and its ancestors are searched, each as far as it was kept,
   and the plan warns and names the incarnation that logged the last block. If the hole is in history that the disks had left to the archive, a restore starts from the disks' own checkpoint, and uploads it.
4. **The checker lists the rest.** If a source has committed entries on another branch, or ones that cannot be compared, there is no plan until the operator names a branch. The exception is a loss that the log
   already records. The same goes if `vsr::choose` suspects a disk, if the end is only on disks from another environment or with a cold start that three voters lack, or if no source names the incarnation that logged it.
   It also goes if a majority of the disks deny a disk's commit point, or if they and one store deny another store's.
5. **The cut** is at the end of a batch. For a position inside a batch, the requests before it are sealed again with the same time, so they keep their outcomes.

A checkpoint names every block before it, so a plan downloads only the log after the newest one: at most about an epoch. A restore also reads the history if it is under 4 GiB.
The planner and the checker follow that log several times, so `restore` keeps its intact downloads in up to half of the spare memory (`crates/archive/src/cache.rs`).
With no salvaged disk, a checkpoint of over 64 MiB is judged by a store's listing.
<br>`choice.rs`, `abandoned.rs`, `lineage.rs`, `tail.rs`, `tree.rs`, `walk.rs`, `chain.rs`.

### What no source holds

The list cannot name a payment that is in no source. Only superblocks can rule one out. A disk is a **witness** if its superblock gives its head, or a ceiling on it, and that
ranks no higher than the kept log. Four replicas acknowledged each entry, so any three witnesses include one of them, and the kept log has the entry unless that disk is an old copy.
Each further witness allows for one old copy. If a store is ahead of every disk, none is a witness. A witness must also be a disk of every cluster in the census, and `--from-incarnation` allows none.
If the members are known by their machines, a witness must be sealed, and there are none unless there are as many as a cold start needs: four of six or of five, or three of three.

So the report never says that nothing is lost. `--yes` is accepted only where a cold start would need no operator either: nothing is given up, the census has one cluster with four witnesses, and the log records stores that were all read.
<br>`report.rs`, `cautions.rs`, `pool.rs`.

### The token and the entry

The token is the hash of the kept log's head, the list, the rest of the report, the new cluster and the last cold start that the anchors record. The new incarnation is made from it and from a nonce, so old and new replicas
ignore each other, and so do the replicas of two plans from the same sources. The first machine to confirm the plan stores the nonce in one store, where the others find it.
Without an archive, the nonce comes from the saved surveys, or is drawn by the one run that has all the disks.

| Bits | Are |
|---|---|
| 16 | The generation: one more than any that a source shows. The incarnation's views begin at 10⁹ times this |
| 1 | Set for a rehearsal |
| 47 | A hash of the token and the nonce |

Without the archive, or if the last entries kept may never have been committed, the low 29 bits are *flags* instead: the number of those entries, whether the archive was not told, and a checksum.
They need no layout, so they work at every level.

Every plan ends the log with a `Restored` entry. `GaveUp` entries follow it, with the token and each loss in a store. If the plan gives up restrictions, such as denials, the first has all ones for its hash, and `Open` then needs a token. `Restored` closes the ledger, and until `Open` names that incarnation the primary seals only controls.
A recovery in place logs that `Open` itself, if the ledger was open and a cold start could have chosen the same log: four witnesses, one cluster, every store read, nothing given up and no warning.
A plan for an earlier level also raises it, and leaves the ledger closed.
`Restored` clears the record of the stores, so a `RecordStore` follows for each store that was read, except in a rehearsal or with `--history all`.
The plan then logs again each refused transfer that its target cuts off, in its chain and as its sender's (`crates/offline/src/restore/refusals.rs`). The client ID of such a request is
the bytes `again`, a member's number in two bytes, an outcome's number and the incarnation. A closed ledger gives that outcome to that member of each chain, or to all if the number is 0, and `CHAIN_FAILED` to the rest.
The request's number can name two more members, which get `TOO_OLD` instead. Bits 32 to 47 name one for all whose earlier date, of the ID's and `created_at`, is no later than its own.
Bits 48 to 63 name one for all whose `created_at` is no earlier than its own.
Their IDs or dates may refuse them first, so the late retry of a kept transfer becomes its `DUPLICATE_ID`. No limit of undated IDs refuses them. The plan leaves out a `TOO_OLD` whose ID an earlier entry after the target had used.

From level 6, a request that finds the ledger closed raises *the fence* (`crates/ledger/src/fence.rs`), and the next `Open` dates it. A plan that gives nothing up opens the ledger in its own request, and so leaves any fence as it was.
The frontend applies the fence's rule before it forwards a write, from a linearizable read of the restores and the limits. A founding file of generation 0 spares it that read.

A feed's cursor is an incarnation and a position, and is accepted if that incarnation's log is known to be kept through that position. With fewer than three witnesses, that is only as far as some source knows it to be committed. The payments
after that also get new seals, so that a lost payment with one of those positions cannot be returned. A plan that cuts off an earlier `Restored` entry takes over its doubt.

A *fork* is a committed log, in any source, that has other entries than the kept log within one incarnation. A plan doubts everything from the first fork whose cursors would be accepted, and `open` is refused while there is one.
The doubt applies to the cursors of every earlier incarnation, since a consumer may have resumed from the fork before it was known.
<br>`plan.rs`, `entry.rs`; `checker/src/record/forks.rs`; `ledger/src/incarnation.rs`, `ledger/src/restores.rs`.
