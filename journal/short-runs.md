# Short runs: writing each key once

**The problem.** An ordinary disk gives a replica 125 bytes for each entry at the target, and the log takes 40 to 60. With random IDs the index wrote 24 for a segment's run. Each of its three merges then
read 20 and wrote 22. That is 66 on a new ledger, which has reached one merge, and 150 on an old one. Segment indexes took 17 more.

[The design page](../docs/design/transfer-ids.md#key-tables-and-hints) has what was built. **The other options' figures are counted, not measured.**

**A test's limit was raised for this.** `a_pass_that_runs_alone_fills_an_emptied_bucket_with_all_the_jobs_that_passes_may_use` took 231 round trips with one more table for each segment, against a limit of 230.
The limit is now 250, and half of the jobs take 300 or more. An independent review counts that as a loosening.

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

Bytes for each entry, in the mix of the example `state_machine`. The parts are estimates, and the totals are measured.

| Part | Before | After | What it must say |
|---|--:|--:|---|
| Outcomes | 12.2 | about 4.3 | Two distances of about 22 bits. A post's are both its hold's |
| Bank index | 2.6 | about 1.9 | The payee's bank is about 7 bits, and the payer's is shared by a request |
| Closings and balances | 1.2 | about 1.0 | |
| Receipt tree | 1.0 | 1.0 | Hashes |
| Block map | 0.4 | 0.4 | Hashes |
| **All** | **17.4** | **8.6** | |

Records of varying size need a directory, which is one leaf for a segment. A fixed width would not, but on an old ledger most distances are long and a few are very long. Groups of 32 keep a single record's decoding short.

## Closings

A hold that closed in a later segment took a key of the index. At the target a segment lasts about a second, so posts that come seconds after their holds would add 43% to the keys: 13 bytes an entry by the second merge (counted).
A closing is now an annotation of its own segment if its hold is up to three segments back in the same epoch. A look-up of a closed hold then tries up to four segments, and usually rules each out with one leaf.

With posts 2 million entries after their holds, the segment index grew from 7.9 to 8.7 bytes, as it should. **The saving in keys was not measured by itself.** All tables together fell only from 51.1 to 49.7,
but those two builds also differed in the log's format, and so in how many merges and snapshots fell within the run.

## What each change gains

These are quick profiles on a shared and fully loaded machine. **Bytes are exact. Times moved by a third between runs,** and are probably about twice a quiet core's, so only pairs that ran together or back to back are compared.

The example `state_machine`, with a million accounts and 16 million entries named by their dates. One build ran at both levels, twice:

| For each entry | Level 5 | Level 6 |
|---|--:|--:|
| Bytes of all tables, with snapshots | 68.0 | 37.1 |
| Of those, the segment index | 17.4 | 8.4 |
| ns for flushes | 249; 186 | 246; 187 |
| ns for compactions | 104; 80 | 53; 41 |
| ns for resolving, with 1% of duplicates | 505; 392 | 561; 438 |

So packing costs as much time as writing fewer bytes saves. Resolving is slower: a duplicate reads two leaves, and level 6 has other new rules for duplicates too. Those two causes were not separated.

In the example `id_index`, a merge of the second tier read 4.4 bytes for each key and wrote about 7.3, and one of the first tier read nothing. At level 5 each read about 20. **No epoch of the standard size has been merged,** so the third merge is counted.

The changes that alter no byte, in ns an entry, from one profile of each build:

| | Before | After | What changed |
|---|--:|--:|---|
| Dividing the memtable into pieces | 32 | 17 | It prefetches each piece's end, keeps its bounds in registers, and searches the set of kept keys only after a bitmap |
| The bank index | 28 | 18 | One pass gathers the keys by bank, in place of a list and a radix sort |
| Summaries | 18 | 14 | A fingerprint is one shift and one push |
| Sorting hints | 11 | 9 | The pairs' bucket sort, in place of the library's merge sort |
| Probing two directories, with all prefetches of resolving | 147 | 123 | A whole line is compared, with no branch on the bucket's length |

A directory's offsets also moved to the start of their array, since only its end may be in small pages. That was not measured by itself.

## What stands in the way

The aim was 100 ns an entry for both indexes. On that machine they take about 480: 30 to hash an ID, 110 to probe, 50 to claim, 170 to flush, 55 to merge, and 65 for 1% of duplicates. Flushes and merges include the disk in memory.

- **Probes** are two dependent misses for each tier, and wait for page walks. Only fewer tiers would change that, and tiers of 16 and 32 would also save 12 bytes.
- **A flush** is a dozen passes of 5 to 17 ns, none of which stands out, and the copying and hashing of its 26 bytes.
- **False matches** of the directories read 8 to 14 bytes an entry with a full window (counted). Halving that takes one more bit of memory for each ID.

## What it costs

- **A checkpoint is no smaller.** But only 2.3 of its 24 bytes for each ID are needed to rule out a new one. A rebuilt replica could vote once it has those, and fetch a key table's leaf when a duplicate needs it. That was not built.
- A duplicate reads two leaves instead of one once its run is merged, and a cold one up to three blocks of Merkle trees instead of one. A late retry that is found in the archive takes about twice the round trips.
- The first outcome that is read from a segment costs one more read, for the directory.
- A segment has two files for the whole window instead of one, and a manifest lists the window's key tables: 450 KB at the target.

## Wrong guesses

- **That the bucket sort would be far quicker than a merge of eight sorted lists.** It gained 2 ns.
- **That the directory of outcomes would always be cached.** With no cache a statement read it again for each line, which a test of fairness caught. A reader now keeps the last one.
- **That collisions could be made as common as we liked.** With hints of four bits, every look-up read every key table, and a simulated cluster with slow disks never finished its clients' work.
  Random seeds now use 12 or 14 bits, and only scripted tests use six.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### Key tables and hints

From the first epoch that begins at level 6, a whole key is written only once, in its segment's *key table*. Compaction merges *hints*, which have 51 bits of a key and the number of its segment.


| Bytes for each key | Written | Read | Stays on the disk |
|---|--:|--:|--:|
| The key table | 17.4 | | 17.4 |
| The first merge, which is from memory | 7 | | |
| Each of the other two | 7 | 4.4 | 7 |

**A hint decides nothing.** A look-up that finds one reads a leaf of that key table, and compares the whole key. So a duplicate whose run has been merged costs two reads, and a collision costs one more. A sender that
searches for IDs with the same hint gains only reads that it could also cause with duplicates. A quarter of the simulator's seeds cut hints to 12 or 14 bits, so that they often collide.

**Key tables are part of the checkpoint, and not of the history.** They stay for the ID window however much log is pruned, and are repaired, transferred and restored as runs are. The archive has each one with its epoch, for late retries.
The runs of kept IDs have whole keys, which are copied from the key tables.

A key table has no summary on the disk. A restart reads those that are not merged yet, about a dozen at most, and builds their summaries and hints again.
