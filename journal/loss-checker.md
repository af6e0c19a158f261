# The loss checker

## The problem

`recover` and `restore` called a plan safe if no known objection fired, and the code that chose a log also checked it. A review found eight silent losses after
about a hundred fixes (issue 37, H5). In three of them `archive verify` passed afterwards, because nothing recorded what had been given up on purpose.
The one thorough search, for a second log under one prefix, took days on a year's archive, so flags skipped it.

## What the checker is told

| Option | Verdict |
|---|---|
| A function from index to hash, supplied by the planner | Least code and no second read of the tail, but a planner that is wrong about its own log would pass |
| The kept head, and nothing else (chosen) | The checker walks back to a checkpoint itself. That reads the tail again: up to 25 GB from a store, or much less from a disk |

It is told no commit points or views either. So it lists uncommitted tails and torn blocks, which is noise. But each such excuse is a rule that can be wrong, and 8 of the
42 sorted bugs trusted a number in place of the blocks.

## Minutes for a year

A year at 60,000 transfers a second is 6,500 epochs, 41 billion log blocks and about 120 million keys (2.5 timed uploads and 1.3 part boundaries a second).
My first guess was that the listing took the days. It is 120,000 pages, which is five hours in sequence but three minutes with 128 in flight. The days are the
*comparison*: each key needs the kept log's hash, and the block maps come to 1 TB in 3.3 million tables.

| Option | Calls for a year | Verdict |
|---|---|---|
| Compare every key | 10 million, and 1 TB | What there was |
| Trust an epoch whose marker is on the kept log, unless there is a `-forked` record | 6,500 | Seconds, but it is `--quick-search` made the default. A lost record hides a fork |
| A new prefix for each cold start, from level 4 | One for each prefix | Old archives gain nothing, every reader must find the prefix of a block, and a cloned running cluster still shares one |
| List every key, and compare only where the listing leaves room for a second log (chosen) | 160,000 listings, and a 4 KiB read for each overlap | No new layout, and the same speed for old archives |

Read-back history holds one whole log, so another log's objects must overlap it. Honest overlaps come from changes of uploader, at most one in 15 s, so two million a year.
The last 64 GiB before the newest read-back marker, and all after it, are compared key by key anyway. That costs 400 MB of block maps, and makes the check exact for any smaller ledger.

What is left: in older history, a second log whose objects exactly replace lost objects of the kept log is not seen by the listing. `archive verify` finds the damage.

Counted in `crates/checker/tests/checker/cost.rs`, with parts of two blocks so that history grows old quickly:

| Keys | Listings | Reads | Bytes |
|---|---|---|---|
| 20,200 | 86 | 322 | 1.29 MB |
| 40,400 | 126 | 532 | 2.11 MB |

The difference is two listings for each group, one read for each overlap, and one for each epoch marker. **The ten minutes for a year are calculated from those counts, and were not
measured on a real store.** The time is linear in keys, so a year at a million entries a second (700 million keys) would take about half an hour. If that is too long, the next step
is for the read-back statement to carry a hash of its epoch's keys, and to accept that a later write into that epoch is left to `archive verify`.

Two mistakes that the tests caught: I looked for an object's successor only in the very next key, so two logs that crossed a part boundary gave an extra tip. And I first
called both objects of an overlap suspect, which doubled the reads (410 for 200 overlaps). Only the one whose last block is covered needs it.

## The record

The token alone cannot tell a deliberate loss from another, since a later check has no old disks and so cannot compute the same list.

| Option | Verdict |
|---|---|
| The list as an object in the stores, and its hash in the log | Works at every level. But the object can be lost, a restore with no store has nowhere to put it, and accepting a late loss needs a key that can write |
| The token in the `Restored` request's client ID | Needs no new level, but has no room for the list |
| A `GaveUp` control for each loss in a store, with the token and the tip's hash (chosen) | It changes no state, so snapshots are untouched, and `mendlog log` shows the positions |

Below level 4, and for restores by the last release, the `-superseded` object stands in: a restore writes it only to stores that it has read.
A loss that turns up after the ledger is open cannot be recorded, since the checker reads the record only as far as `Open`. `archive verify` then fails until the store is replaced.

## Where the gate is

| Option | Verdict |
|---|---|
| In `mendlog open` | The operator's arguments would define the evidence again, that machine may have no key to the stores, and the API would bypass it |
| In the replica | The simulator would run it, but a job of minutes and 128 calls does not fit the archive's lane |
| In the server's handling of `Open` (chosen) | Covers every client, with the cluster's own stores. The decision is still in the deterministic crate, but the simulator's opens are not gated |

A check that fails on one dropped call in a million would never finish, so the commands' retrying bucket moved into the server.
At first each `Open` waited up to a second for the check. The client took that for a dead replica, and reported silence in place of the reason. Now only the call that begins a check waits, for 250 ms.

## The operator who slips

`crates/sim/src/random/slips.rs` makes twelve plans for each seed, from disks and stores that are left out, blank, old, a copy's or a rehearsal's, and names any branch. Its oracle scans the raw bytes itself.

- 5 of the first 100 seeds found one fault. A plan made from a copy's disks still counted as current beside the real ones. The kept log was then in no source, the checker took the blocks below that hole
  for kept, and the planner excused every new hole. **A caller must never ignore a hole,** since it is the one place where the checker assumes anything.
- 8 others were my oracle's mistake: a recovered cluster records a store only once that works, and until then the store holds nothing new.
- 1 of 220 later seeds named a copy's recovered log, which recorded one store. The other store was left out and was not named as unread, although the real log records it. The oracle exempts that case.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### What is read

**The kept log** is followed back from its head, by parent hashes, to a checkpoint. That checkpoint's segment indexes give any earlier hash on demand.
If an index is lost, the log itself is followed there too. A kept block vouches for every block before it.
<br>`kept.rs`.

**Of a disk,** it reads the log after the newest checkpoint, the overflow area, and the copies in `repair-` and `recovery-` files.
If that checkpoint is not kept, it bisects the checkpoint's segments, and also reads the one in which the logs part.
<br>`disk_losses.rs`.

**Of a store,** it finds the incarnations by their keys, lists every log key of each with up to 128 calls at once, and reads every epoch marker.
A key has the hash of its object's last block, so a kept object need not be downloaded.

| The object is | And is accounted for by |
|---|---|
| Anywhere but in old history | Its key's hash, which is compared with the kept log's |
| In old history, and another object has a block in the place of its last one, or none has the next block | One read of the next block, whose parent it must be. Failing that, its key's hash |
| Otherwise in old history | The object that has the next block |

History is *old* once the replicas have read it back from that store, together with 64 GiB more. It then held one whole log, so a second log's objects lie on top of that one's.
The listing hides a second log only if the store has also lost the first one's objects at exactly those blocks. `mendlog archive verify` reads every block, and reports that as damage.

A year at 60,000 transfers a second has about 120 million keys. By calculation, that takes 160,000 listings, at most two million reads of one block, and
1 GB of indexes: about ten minutes for each store, at 150 ms for a listing and 20 ms for a read. The time grows in proportion to the keys.
<br>`store_losses.rs`.

### The record

From level 4, `GaveUp` entries follow each `Restored` entry. Each has the token, and the last hash and the positions of one loss in a store.
A later check calls a loss *recorded* only if it ends with exactly that hash, so a log that has grown since is noticed. Each plan lists again what
earlier ones gave up, so only the present incarnation's entries count. One request records at most 64 losses, so the plan's stored list counts too.
Entries that turn up once the ledger is open are recorded in the same way, and an object in each store says at which position.
A loss needs no record if it is only the entries that a plan added to the kept log, and no store has that plan's origin.

Below level 4 the log has no such entry, and the record is the list that the plan stored in the archive. An earlier release stored none. After its restore,
a loss counts as recorded if its store calls its incarnation superseded. That notices a store that was left out, but not a late upload.

A replica also halts for no branch that an earlier plan in its log recorded, or that is in a store which such a plan declared gone, if it knew of the branch's incarnation. That store is known by its URL, or by the ID that the log
recorded for that URL. The ID does not count for a store that has the plan's list, since that is a copy which the plan read.
<br>`record.rs`; `record/excuses.rs`.
