# Short runs: writing each key once

**The problem.** An ordinary disk gives a replica 125 bytes for each entry at the target, and the log takes 40 to 60. With random IDs the index wrote 24 for a segment's run. Each of its three merges then
read 20 and wrote 22. That is 66 on a new ledger, which has reached one merge, and 150 on an old one. Segment indexes took 17 more.

[The design page](../docs/design/id-window.md#key-tables-and-hints) has what was built. **The other options' figures are counted, not measured.**

## The first plan, and why it fails

The plan was a 7-byte pair of a short keyed hash and a position, with the log to confirm a hit. But the log is pruned on its own schedule. `--keep 0s`, pruning for room and a rebuild among pruned peers all delete
entries that are still in the window, and the operator can accept their loss. A hit on such an entry could then be decided only by the archive, or not at all.

A longer hash that decides alone is no way out. The log has 2^49 positions, and each ID is compared with a window of up to 2^35. A chance of 2^-64 for the ledger's life therefore takes 148 bits, which is more than the ID has.
(Today's 128-bit keys give 2^-44 by the same count.)

So **about 16 bytes for each ID must stay on the local disk for the whole window.** Sorting cannot help: it saves as many bits of the key as it adds for the position. The only choice is how often those bytes move.

## The options

Bytes of disk traffic for each random ID, with reads. *Stays* is what a full window keeps apart from the log, which is also most of a checkpoint.

| Option | New | Old | Stays | Reads for a duplicate | Against it |
|---|--:|--:|--:|--:|---|
| As before | 66 | 150 | 23 | 1 | |
| Leave out the bits that sorting implies | 54 | 128 | 19 | 1 | It changes little |
| The same, merging straight from segments to the epoch | 20 | 57 | 19 | 1 | Up to 2,800 runs wait in one directory, and 7% of new IDs would cost a read |
| Short pairs, and never prune the window's log | 21 | 49 | 7, and the log | 3 | It breaks `--keep` and pruning for room. A blank disk needs the log to vote. Each kind of key needs its own way to confirm |
| Short pairs, and copy the IDs out when the log is pruned | 21 | 49 to 125 | 7 or 23 | 3 | Replicas' tables would differ, and a restore would have to read the log |
| Whole keys once in log order, and hints with positions | 25 | 62 | 25 | 2 | A position is 20 bits longer than a segment's number, in every merge |
| **Whole keys once, sorted by segment, and hints with segments** | **24** | **47** | 24 | 2 | Chosen |
| The same, with the lower tiers only in memory | 17 | 29 | 24 | 2 | 4.4 bytes of memory for each key of up to five epochs, and a restart that reads and merges them |
| The same, with tiers of 16 and 32 | 24 | 35 | 24 | 2 | The first epochs' merges wait for memory, so 176 runs would share a directory |
| The same, with hints that leave out what the fingerprints have | 22 | 39 | 22 | 2 | Timely keys and skip keys have no fingerprints, so it takes a second way to search |

The last three are still open, and none needs the key tables to change.

## Choices within it

- **No secret.** A hint only says where to look, so choosing IDs that collide buys a read, which a duplicate also does. Making one look-up read *k* key tables takes about 2^(51(*k*−1)/*k*) hashes.
  A keyed hash would have meant two hashes and two probes for every ID, for as long as any older run or kept ID lasts.
- **Seven bits of the low word.** Banks that number their payments from 1 all share high words. With the prefix alone, a new ID would read a key table for each bank that had used it, or 450 on average among 900.
  The low word has the bank's number, so those bits bring that to 3.5. They also settle 127 of 128 of the directory's false matches without a second read.
- **The layout changes with an epoch,** and not at the raise. No merge then has inputs of both kinds, and an epoch's table has additions in all its rows or in none. The gain comes up to an epoch late.
- **A key table stores no summary.** It would be dead weight for a day after seven seconds of use: 46 GB at the target. A restart reads up to twelve key tables instead, about 230 MB.
- **The first merge is from memory.** A key table keeps its hints there, packed, until then. That is about 50 MB, and saves reading 17 bytes for each key.
- **A run of hints lists its key tables with their fences.** Otherwise a restart would open 15,000 files.
- **Kept IDs are unchanged.** Their runs have whole keys, copied from an epoch's 512 key tables in one merge.

## Segment indexes

Bytes for each entry, in the mix of the example `state_machine`. The parts are counted, and the totals are measured.

| Part | Before | After | What it must say |
|---|--:|--:|---|
| Outcomes | 12.2 | about 4.3 | Two distances of about 22 bits. A post's are both its hold's |
| Bank index | 2.6 | about 1.9 | The payee's bank is about 7 bits, and the payer's is shared by a request |
| Closings and balances | 1.2 | about 1.0 | |
| Receipt tree | 1.0 | 1.0 | Hashes |
| Block map | 0.4 | 0.4 | Hashes |
| **All** | **17.4** | **8.6** | |

Records of varying size need a directory, which is one leaf for a segment. A fixed width would not, but on an old ledger most distances are long and a few are very long. Groups of 32 keep a single record's decoding short.

## What it costs

- **A checkpoint is no smaller.** But only 2.3 of its 24 bytes for each ID are needed to rule out a new one. A rebuilt replica could vote once it has those, and fetch a key table's leaf when a duplicate needs it. That was not built.
- A duplicate reads two leaves instead of one once its run is merged, and a cold one up to three blocks of Merkle trees instead of one. A late retry that is found in the archive takes about twice the round trips.
- The first outcome that is read from a segment costs one more read, for the directory.
- A segment has two files for the whole window instead of one, and a manifest lists the window's key tables: 450 KB at the target.

## Wrong guesses

- **That collisions could be made as common as we liked.** With hints of four bits, every look-up read every key table, and a simulated cluster with slow disks never finished its clients' work.
  Random seeds now use 12 or 14 bits, and only scripted tests use six.
