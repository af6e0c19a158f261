# Capacity, 1 January 2027

What a replica costs in memory, disk and time, and what that comes to when a 2 TB disk is full. The largest log that
we have made had 401 million entries and took 33 GB. **Every figure for 2 TB is extrapolated**, about sixtyfold.

All was measured on one 32-core virtual machine with 125 GiB of memory and one disk, which all the replicas and the
load shared. Much of the time other work shared it too, so each timing has the load average beside it; above 32,
threads were waiting for a core. Each figure is from a single run, at commit f0b3f09 unless another is named.
[The commands](#measuring-it-again) are at the end.

## Against the targets

| | Target | Measured | |
|---|---|---|---|
| Memory | 512 MiB, 128 bytes an account or hold, and 2 bytes an entry | 53% to 92% of that under load; but up to 105%, for a moment, with few accounts and flat out on five cores | Met, but for that ([journal](../restart.md#memory)) |
| An idle replica; a new directory | 100 MiB and 2% of a core; 100 MiB | 36 MiB and 1.5% at most; 24 KiB (f659242) | Met |
| Disk for a transfer: in batches; singly | 120 bytes; 220 | 81; 124. At f659242, 91 with a merge's inputs still kept; 124 | Met |
| Restart with 40 million accounts | 20 s | 14.5 s (cf08113) | Met |
| Rebuilding under 60,000 a second | 200 MB/s | 237 to 250 MB/s, in four runs | Met |
| The last tenth of 400 million IDs | 70% of the first's speed | 114% (f659242) | Met |

## Memory

The most that any replica ever had resident, checkpoints included. Holds were few and short-lived, but where it says otherwise.

| Accounts | Entries | Doing | MiB | Limit | Commit |
|---|---|---|---|---|---|
| 10,000 | 30,000 | Nothing | 30 | 100 | ee5b104 |
| 1 million | 4.6 million | Single transfers | 338 | 642 | |
| 1 million | 28 million | Full batches | 427 | 687 | ee5b104 |
| 1 million | 33 million | Full batches, and then giving or taking a rebuild | 440 | 697 | |
| 1 million | 28 million | Batches at twice the rate that it can take | 529 | 687 | |
| 1 million | 241 million | Full batches, flat out, alone | 1,048 | 1,094 | ee5b104 |
| 1 million | 401 million | The same | 1,302 | 1,399 | ee5b104 |
| 1 million | 251 million | The same, twice | 1,074 and 1,090 | 1,112 | a9a02da |
| 1 million | 21 million | Opening 20 million holds, alone | 2,275 | 3,115 | a9a02da |
| 1 million | 45 million | Full batches, with those holds open | 2,457 | 3,162 | a9a02da |
| 1 million | 45 million | Restarting with them, in 24 s on six shared cores | 2,585 | 3,162 | a9a02da |
| 1 million | 401 million | The same, at 2.9 million a second | **1,397** | 1,398 | f659242 |
| 1 million | 401 million | The same, in memory, on eight shared cores | **1,413** | 1,398 | a54fbd9 |
| 1 million | 401 million | The same, on ten quieter ones, at 2.9 million a second | 1,287 | 1,399 | 20e6129 |
| 40 million | 64 million | 150,000 a second, spread evenly, and a restart | 4,193 | 5,517 | f659242 |
| 40 million | 60 million | 150,000 a second, spread evenly | 3,569 | 5,509 | |
| 40 million | 60 million | Replaying after a crash under that load | 3,960 | 5,509 | |

An account takes 83 bytes, and 16 more go to keeping the newest of the index in memory ([journal](../accounts-in-memory.md)). An open hold takes about 110, most of which is kept for the next one when it closes, so count the most that are ever open. [Limits](../../docs/bank-controls.md#limits) bound how many banks may open. Old entries take 1.71 bytes each,
all of it the ID index's filters ([journal](../id-index.md)). The margin is thinnest with few accounts and a long
history written flat out, since a merge holds its inputs' filters as well as its own.

Statements, look-ups and duplicate IDs also use the kernel's page cache, which is not in these figures and is given back on
demand. Leave a few GiB spare, in the container's limit too: at the peak, each GiB keeps about a minute of history off the disk
([design/write-path.md](../../docs/design/write-path.md#reads)).

## Disk

Bytes for each transfer, with random IDs, no reference, and accounts numbered up to a million. A reference adds its
length, and longer account numbers add a few bytes.

| | Log | Outcomes | ID index | In all | Commit |
|---|---|---|---|---|---|
| Batches of 8,000 | 46 | 13 | 22 | **81** | ee5b104 |
| Single requests, 60,000 a second | 87 | 14 | 23 | **124** | |

The index of the banks' [feeds](../../docs/design/write-path.md#feeds) adds 4 bytes to both rows, with 900 banks.

A single request carries its client's name, and each batch is padded to a whole block. A faster disk gets more and smaller
batches: with the data in memory, the second row came to 139, feeds included. `--linger` allows one block of padding in each 1.5 ms, so at that rate
padding cannot come to more than 46 bytes. At low rates it dominates: a lone transfer takes a block of 4 KiB.

Besides those, a replica keeps each account's terms once, in about 18 bytes. It keeps two snapshots and writes a third, each with 1 byte
for an account that no transfer has named, and about 8 for any other ([journal](../rosters.md)). It keeps the inputs of
a merge until two checkpoints have passed; the largest merge is about 10 GB (worked out, not measured). Files that are no longer needed are kept as `spent-…`, to be written over,
while they come to less than an eighth of the free room.

### When it is full

On six file systems of 2 GB each, under 20,000 a second, with every balance checked afterwards (ee5b104):

| Full | Writes | Reads | Once there was room |
|---|---|---|---|
| The primary's | Went on, after a pause of 40 ms | Went on at the other five | It had caught up in 0.4 to 1.8 s |
| All six, by their own writes | `RESOURCE_EXHAUSTED` | Went on at all six | Writes resumed within 0.1 s |
| All six, to the last block, by another program | `RESOURCE_EXHAUSTED` | In three runs at different commits: at six, at four, and at none | Writes resumed within 0.3 s |

Nothing was lost, and a scrub found no damage. The last row is from before a replica held [ballast](../files.md#ballast) for the log.
With that, four or five of the six answered reads in five runs of five, and all the other five did once the primary was frozen. A program that goes on writing can still take the
ballast's space, so give each replica a file system of its own.

## Restart

A replica loads its checkpoint and replays the log from there. The worst moment to die is just before a new checkpoint
counts. So we killed a backup then, with 40 million accounts, under 150,000 transfers a second spread evenly over them.
There were three replicas, and their data was in memory; a disk would have about 2 GB to read.

| Load average | Entries to replay | Checkpoint loaded | Answering reads | Commit |
|---|---|---|---|---|
| 26 | 15.9 million | 6.1 s | **14.5 s** | cf08113, which has rosters |
| 12 | 15.9 million | 5.5 s | 12.2 s | f659242 |
| 8 | 13.8 million | 6.5 s | 17.1 s | |
| 81 | 13.9 million | 13.8 s | 32.5 s | |
| 39, killed again at the next such moment | 23.4 million | 7.0 s | 33.3 s | ee5b104 |

It votes and passes writes on within a few seconds, well before it answers reads. The last row is a limit: a replica that is
replaying skips a checkpoint, so a second crash within minutes costs more. See [the journal](../restart.md).

## Catching up and rebuilding

Under 60,000 single transfers a second, on a machine that ran nothing else (d19e06e, or just before). The donors' reads, the rebuild's writes and all six logs shared one disk.

| | Budget | Answering reads | Whole | MB/s | p99 before, ms | Meanwhile |
|---|---|---|---|---|---|---|
| Wiped, 2.5 GB; three runs; the median second's p99 | On | 6.5 to 6.7 s | 10.6 to 10.8 s | **237 to 240** | 5.8 to 6.6 | 9.4 to 11.1 |
| 101 million behind; the worst ten seconds' p99 | On | | **40 s** | | 24, settling at 7 | **13** |
| | Off | | 28 s | | 17, settling at 7 | 68 |

At f659242, with all the audit's checks, the second row was whole in 38 s, with 14 ms meanwhile against 16 before. The first ran at 250 MB/s, and its worst second had a p99 of 30 ms.
With the budget off, on another machine, the second row was whole in 20 s, with 22 ms meanwhile; leftover chores made its "before" 438.
Two more runs of the second row, while the host took four cores, were whole in 43 and 45 s, with a p99 of 25 and 20 ms against 78 and 41 before. Chores left from filling the log inflate every "before".
The budget moves between 64 and 320 MB/s, and yields for as long as that helps the primary's commits. Without it, a rebuild ran at 451 MB/s (f0b3f09). See [the journal](../catch-up-budget.md).

## A long history

One replica with a million accounts, taking full batches of random IDs as fast as it could, on the disk (f659242).

| Tenth of 400 million | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Million a second | 2.51 | 2.50 | 3.25 | 3.13 | 2.66 | 2.96 | 3.05 | 2.69 | 2.87 | 2.86 |
| Processor time for each, µs | 1.5 | 1.8 | 1.6 | 1.6 | 1.9 | 1.9 | 1.7 | 2.1 | 1.8 | 2.1 |
| Load average | 25 | 23 | 21 | 19 | 17 | 17 | 17 | 16 | 16 | 15 |

The last tenth is 114% of the first, which had more other work beside it, and 88% of the best. What does grow is processor time, on threads other than the one that
applies the log. Earlier runs on a saturated machine kept 85%, 63% and 33%.

Killed at the end, it was serving again in 6.4 s, against 1.3 s for one with 41 million entries (ee5b104). It then gave the oldest
request's retry its first answer, and refused the oldest ID as a duplicate.

## At 2 TB: all extrapolated

For 40 million accounts, and single transfers of 124 bytes.

| | | From |
|---|---|---|
| Entries | 16 billion; 25 billion in full batches | 2 TB ÷ 124 or 81 bytes |
| The disk lasts | 3.1 days at 60,000 a second around the clock; 30 hours at 150,000 | 7.4 or 19 MB/s |
| Memory | About 30 GiB, against a limit of 35; with 25 billion entries, 45 | 1.71 bytes an entry, 3.9 GiB as measured above, and 0.7 for a merge |
| Restart | The 14.5 s above, and from 14 s to 3 minutes to load 27 GB of filters | At best the disk's 2 GB/s; at worst the 4.2 s that 360 million more entries cost above |
| Rebuilding | 2⅓ hours; 9 at the budget's floor; 1¼ without the budget. Reads are answered after the first fifth, which is the index | 238, 64 and 451 MB/s |
| Half an hour behind | 13 GB, and whatever index runs were merged meanwhile: a minute or more | 108 million entries at 238 MB/s |
| Scrubbing in a day | 23 MB/s | |
| A new ID | About 60 filters to ask, and a read from disk for one transfer in 70 | [journal/id-index.md](../id-index.md) |

So give a replica 48 GiB of memory for a 2 TB disk, or 64 GiB if most transfers come in batches. Merges of 512 chapters
begin only after 2,048, some 1.8 billion entries, and have never been run at their real size.

## Measuring it again

After `cargo build --release`. `DATA` says where the data goes, and each command has `--help`.

```sh
scripts/bench/capacity.py idle
scripts/bench/capacity.py costs                                        # single requests
scripts/bench/capacity.py costs --batch 8000 --rate 300000 --seconds 90
scripts/bench/capacity.py holds                                        # 3 GiB of memory
scripts/bench/capacity.py ceiling                                      # the disk alone; up to 48 GiB
scripts/bench/capacity.py restart --replicas 3 --rounds 2              # 12 GiB of memory, and 30 GB
scripts/bench/capacity.py rebuild --seconds 45                         # and with MENDLOG_NO_BUDGET=1
scripts/bench/capacity.py history                                      # 35 GB
sudo scripts/bench/capacity.py full-disk
```

`scripts/bench/overload.py` measures overload, greedy neighbours and slow replicas; [the journal](../overload.md) has its figures.
