# Deleting history, and reading it back

**The problem.** At 60,000 transfers a second a 2 TB disk fills in three days. Deleting the oldest log file by hand stopped all writes with
`DATA_LOSS` at the first read of it, because a block that should be there and is not could only be damage or a gap. The manifest also listed
every segment, and would have reached 231 MB in a year. All figures below are from a machine that was busy with other work.

## What an epoch's table holds

| Option | |
|---|---|
| Write it when the epoch's run has been merged, so that one hash covers everything | The merge ends half an epoch later, or four epochs at first. A replica that starts from a checkpoint in between would lack the snapshot |
| Make the base checkpoint wait for the merge | No checkpoint could be made for the 11 minutes that it takes, so replays would be ten times longer |
| **Write it with the base checkpoint, and name the run in later manifests** | The archive gets the newest epoch's index twice, in small runs and then merged. That is about a fifth more bytes |

The manifest in memory still has every segment above the floor. Reading them from the epochs' tables on demand would have turned the
scrubber, the block server and the fork check into asynchronous code, to save about 4 MB for each 2 TB.

## The floor and the removal are separate

The design had four rules for deleting, and one floor that obeyed them all. Two cases did not fit.

- **An empty replica** could not finish catching up while the archive was down. Its peers had deleted what it lacked, and it could not
  raise its floor without reading the buckets. Now it takes its peers' floor, which deletes nothing, and only removal needs the buckets.
- **Full disks** never emptied. The floor waited for `Archived` to be in two checkpoints, and a cluster that refuses writes makes none.
  When room is short, it is now enough that the entry is committed and both checkpoints are past the epoch.

## What the tests found

- After a superblock was put back to an old copy, I looked for the pruning by asking whether the first epoch's table was gone. The
  simulator's power cut brought that one file back, since removals are not flushed, and the replica took four epochs for damage.
- It then did worse. No replica had those tables and the archive was not answering, so it dropped its checkpoint and began to recompute from
  position 1. At real size that is a year of log on a disk that holds three days. A replay that lowers the floor now waits for the buckets to say no.

## What the soak test found

It compares the last five of 25 ID windows with the second five, and failed on resident memory in each of these runs.

| Run | Disk, MiB | Resident, MiB | Cause |
|---|---|---|---|
| glibc's allocator | 55.4 to 57.2 | 138.6 to 180.2 | Each pause of the primary ends in a burst, and memory stepped up at each. `malloc_stats` showed the live heap steady at 79 to 82 MB |
| With the heap trimmed once a minute | 50.5 to 58.3 | 145.2 to 160.1 | The pool of recycled files stayed as large as the worst backlog had made it |
| With unused recycled files given back, and mimalloc in place of trimming | 48.5 to 49.6 | 171.8 to 235.6 | The same steps, of 20 MiB each |
| With idle threads ended too | 48.4 to 52.4 | 147.4 to 185.3 | Smaller steps |
| With a cache for old reads alone, which was not kept | 48.5 to 50.7 | 162.4 to 190.1 | The same |
| With mimalloc told to collect more often, which was not kept | 48.6 to 50.5 | 152.7 to 177.5 | The same |

My first thought was to soak with five times the accounts and the rate, which would only have hidden the steps. My second was that a paused
replica took a peer's checkpoint and leaked the old state machine, but its log showed none. The steps went with the number of threads: a burst starts more of
each pool's threads, the newest idle thread always gets the next job, and an allocator keeps a thread's pages until that thread allocates again.
With three replicas and a pause every 8 s, anonymous memory after twelve pauses was 211 to 222 MiB. Making mimalloc collect more often gave 167 to 175, and ending
threads that have been idle for 5 s gave 137 to 162. The last needs no tuning of any allocator, so that was kept. It was not enough: [allocator.md](allocator.md#pages-that-threads-keep) has the rest.

The separate cache made the story `lost_archived_entries_stop_writes_until_they_are_put_back` fail, with one bucket left unfilled. I did not find out why,
so the shared cache may be hiding a bug.

## Old statements

Each line of a statement is found through the one after it. Read naively from a bucket, a line in a segment of its own takes a listing and then a
read for each level of the table's tree, and as many again for the entry.

| Option | |
|---|---|
| Sort the skip keys by account, so that one read gives all of an epoch's | A busy account's keys would share one fence, and its ordinary statements would slow down |
| More skip keys, by account and position | Three times as many skip keys, and 6% more index, for a rare query |
| **Keep the format, and overlap the reads** | See [the design](../docs/design/archive.md#old-reads) |

With the last, 200 lines in 100 segments take under 100 round trips in the simulator. In a ledger of 300 epochs, finding where a page starts before the
ID window took at most 210 reads for an account with steady traffic, against 3,032 by walking back from the window. For an account whose traffic was
uneven it took up to 1,261 against 3,006, and for two that had few lines it was no better than the walk.

## The first merges are still held back

The first 512-segment merges wait until there are four epochs, so that two copies of a filter fit in the memory budget. I hoped to drop that, since the ID window
cannot move until they are done. With it switched off, the merge of the first epoch peaked at 1,472 MiB against a budget of 1,336, so it stays.

Four epochs was then found to be too few, by calculation from that trial. The merge added 537 MiB, and all else but the index and the accounts took 341 MiB under load.
The budget's 512 MiB, plus the 0.24 bytes an entry that the index leaves unused, must cover those 878 MiB:

| The first merge starts after | Room, MiB | Runs of 64 segments that each look-up probes, at most |
|---|--:|--:|
| 4 epochs | 830 | 36 |
| **5** | 903 | 44 |
| 6 | 977 | 52 |

Each run costs a look-up about 0.17 µs, so five was chosen as the fewest that fit. No log of that length has been measured. Freeing the inputs' filters during
the merge would remove the extra memory, but look-ups read those filters without a lock.

## What a review found

Each of these was first a doubt, and then a failing test.

- **Lost files were taken for pruning.** A replica that lost one epoch's table and a segment index raised its floor past that epoch, and deleted all the history before it,
  whatever `--keep` said. My first fix trusted missing files only for epochs older than `--keep`. A replica that had pruned for room, and then got an old superblock, failed
  its test with that, so a disk that looks exactly as pruning leaves it is trusted too.
- **Offline splicing did not start from the last known block.** `recover` dropped two or more consecutive acknowledged blocks whose headers were all destroyed, although their entries
  were intact. `restore --salvage` did the same if the block before them was only in the archive.
- **A test failed when old reads got their own cache,** and the change had been dropped. With the change it passed on its own seed and failed on 10 of 101 others. A read that missed a block
  had only that segment's blocks copied back to the second store, and the rest of the lost object waited for the scrub. Now the epoch is scrubbed next, and all 101 pass.
- **`ArchiveStoreEmptied` was logged for any new bucket ID.** Two replicas can both write an identity to a store whose create-only put is not atomic, as in `s3s-fs`.
  That probably explains the one false report. The event now needs the store to hold less.
- **A restore needed the identity object** for the geometry. Each origin now has a copy.

## Old reads that outlived their callers

This is how the problem first looked. [E2](bugs/E2.md) has the fix.

A job that reads the archive goes on after its caller's deadline, so that a retry finds its blocks in the cache. That assumed that one read fits in the cache.
[The fault check at the peak](results/2027-01-02-final-fault-check.md#abandoned-searches-block-all-reads-of-old-history) showed that it need not: look-ups of 500 IDs over 180 epochs held all eight jobs for minutes,
and each retry began another. Only banks are limited to a share of the jobs. Nothing has been built for this yet. The options so far:

- Stop a job once it has fetched more than the cache holds. That is deterministic, but would refuse large reads that a fast store answers in time today.
- Have the job's source of blocks fail from a short time after the caller's deadline. This seems best. The failure must not count against the bucket's health.
- Limit all of the operator's clients together to a bank's share. That protects the banks, but not the operator's other reads, so it is needed as well and not instead.

`mendlog bench` also cannot finish its closing look-ups on such a ledger, and it calls the correct refusal of a feed's cursor after a restore a bug in mendlog.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### The floor

A replica's *prune floor* is the end of the last epoch that it has pruned. It is in the superblock. Below it, log blocks, segment indexes and
epoch tables are neither damage nor a gap: they are not scrubbed, repaired, fetched or served to peers. What a checkpoint is loaded from
is never below the floor.

The floor rises past an epoch that the committed log calls `Archived`, for one of four reasons. The log line `Pruned` says which.

| Reason | When |
|---|---|
| `age` | Both of the replica's checkpoints include that entry, the replica itself sees the epoch verified in every bucket, and the epoch ended more than `--keep` ago |
| `room` | The replica sees it verified, both checkpoints are past the epoch, and the disk has less free than the reserve and twice the log of one epoch and of the busiest `--outage-room` in the past week, which counts as at least one more epoch. One epoch goes at a time. A full disk makes no more checkpoints, so this does not wait for them to include the entry |
| `peers` | The replica lacks part of the epoch, and every peer that has a whole checkpoint has pruned it. So an empty or far-behind replica catches up without the archive |
| `loss` | An entry of the epoch is lost on every disk and in every bucket, and the operator has accepted that |

**Each epoch is rechecked first.** A bucket may have lost objects since the read-back, and all the replicas delete at about the same time. So one replica
downloads the epoch's log and pruned tables from each bucket, checks them by hash, and uploads what is lacking (`crates/replica/src/archive/removal.rs`).
It then writes a small object with a random name, and tells its peers. For the next 10 s they need only check that they can read that object, and that the epoch's are all listed.
The bucket's ID would not do, since a copy has it too. Any other replica makes its own download.
For `age` and `room` that comes before the floor rises, one epoch at a time, and otherwise before the files are removed.
An epoch of which the disk has only its table, as after a rebuild, needs no recheck.

**Files are removed in a separate step,** once the flushed superblock has the new floor, and only while this replica sees their epochs
verified in all of its buckets. So nothing is removed on a peer's word, during an outage of any bucket, or without an archive. Log files
are truncated a megabyte at a time, because freeing much space at once delays commits on many devices.

While an archive is configured, some base checkpoints' files are kept too: the newest archived one, the last eight after it, and any that the replica is uploading or reading back.

### What no longer starts at position 1

| | |
|---|---|
| A peer repairs or fetches a block below the floor | The peer knows the floor from gossip, and first asks the replicas that still have the block |
| A peer whose checkpoint is below the floor wants to lead | The peer does not campaign unless its log reaches every voter's commit point, so it does not fetch pruned blocks as a candidate |
| A peer pulls from below the floor | It gets nothing, and takes a checkpoint instead |
| A peer's commit point is below the floor | Its hash is looked up in the archive, to find a forked copy. If no bucket answers, it comes from a note of the hashes around every peer's last known commit point. If that lacks it, the peer is told that we cannot tell, as for a gap. It then takes no checkpoint, and counts as empty in a view change, until one does |
| A table is lost on every replica | It is recomputed from one of the replica's own checkpoints, or else from the newest archived base checkpoint before it. If that is below the floor, the floor goes down and the log comes back from the archive, newest first and up to 32 parts at a time. A replay from a base checkpoint neither closes a working state machine nor lowers the floor until every bucket has denied having the table |
| A block is spliced, and no header is left between it and the floor | The chain of hashes starts from the end of the last pruned epoch, which the manifest has. A restore takes the block before from the archive |
| The superblock is an old copy, or is lost | Absent files of epochs that the newest manifest calls archived show where the floor was, and `Pruned` is logged with the reason `absent`. If the recorded checkpoint has gone too, the replica starts from the newest on its disk, and finds the end of its log from there |
| Some of an archived epoch's files are lost | They are damage, and are repaired. They count as pruned only if the epoch is older than `--keep`, or if the disk looks just as pruning leaves it: the first log file and every epoch table up to that one are gone |
| `mendlog verify`, `inspect` and `recover` | They leave out what is below the floor. `verify` says how much that is |

A replay from below the floor needs room for all the log since its base checkpoint. If both of a replica's manifests are lost on every
replica, it knows of no base checkpoint. It then takes the newest earlier epoch marker in a bucket whose head its own log passes through
(`crates/replica/src/archive/base_finder.rs`), and begins at position 1 only if there is none. A damaged block on the way is repaired first.

### Old reads

**No outcome and no new write reads pruned history.** Applying a batch uses the accounts and holds in memory, the ID window's runs and the
client tables, which are all local. A duplicate ID is refused from the index alone, and a statement's links are written without reading
the transfers that they point to.

A query or a retry first runs as usual. If it needs a block that is below the floor, or in a run that has left the ID window, it moves to
the `old_reads` queue and runs again with a store that reads through to the buckets. That queue is fair between banks, and has 64 jobs
on a lane of its own and a cache of 32 MiB, which nothing else uses. Every block is checked against its hash, and none is written to the disk.
Late retries have a second such queue, with 64 more jobs. If the primary refuses a retry for want of the archive, the replica that forwarded it looks it up
itself. If that does not find it, the caller gets the primary's refusal.

Nothing in a request shows how long it will take, so a job can be *interrupted*: its next read of a bucket fails, which does not count against the bucket.

- A job is interrupted when its caller hangs up, or its deadline passes.
- A bank, or the operator, starts another job only while it has fewer than are free, so it takes at most 32. A read of up to 32 items
  goes ahead of its caller's longer ones, and their jobs do not count against it.
- A read that has waited 750 ms for a job gets `RESOURCE_EXHAUSTED`, as in every other queue.
- If none is free for a caller that has none, the oldest job is interrupted once it has run for 250 ms, and its read is queued again.

A *search* is a `GetTransfers` with a range of time. It looks for each ID in each epoch before the window, 32 times in a job, and gives way to a waiting search
after 250 ms. Searches have a third queue, with eight jobs. Those epochs never change, so the replica keeps the search's progress under its caller and a hash of the query, and a later call goes on from there.
The window's index is searched last, in one job, and gives the answer its position. Its entries may have been pruned, so a later job skips those that have been read. What searches have found may take 64 MiB, beyond which the caller that holds most loses its oldest.

A statement, or a look-up of holds or of IDs in the window, stays in the ordinary queue, but its progress is kept in the same place. That is a *memo* of the outcomes, entries and results of index searches that it has read
from finished segments (`crates/state/src/memo.rs`). A later call runs the whole query again, and reads only what the memo lacks. A caller's memos never push out its own searches.

If no bucket has the block, or none answers in time, the caller gets `UNAVAILABLE`. A page is never cut short, and a retry never runs again.
While every bucket is failing, old reads are refused at once. Every block that a job fetches is cached, so the next try of a read that was interrupted
gets further.

A round trip to a bucket costs far more than its bytes, so:

- A table's leaf and the tree above it are fetched together by address, and checked afterwards.
- Scattered entries are fetched 32 at a time.
- A hold's closing entry is searched for in 16 epochs at a time, after the two likeliest.
- A statement is a chain of links. It is walked from all of the page's skip keys at once, so no chain is longer than 64.
- Before the ID window the skip keys are archived too. A page that begins at one of the account's own lines, as each next page does,
  needs none. Otherwise they are searched by bisection, looking for each key in the epochs where it is likeliest first.

A page from before the ID window is walked as one chain. That costs about two round trips for each line that is in a segment of its own,
so 100 such lines at 20 ms take a second try. Ask for smaller pages of a quiet account's old statement.
