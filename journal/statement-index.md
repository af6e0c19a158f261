# The statement index

**The problem.** A cold statement of 100 lines reads 200 scattered blocks, and the test disk reads 52,000 a second. That is 260 statements a second against a goal of 2,500,
and [no queue can change it](storms-of-reads.md). The goal allows 20 reads for each, or about 10 if payments are not to feel them. So whole lines must lie together.

| Option | Reads for a page | Cost |
|---|---|---|
| Sort only the positions by account | 100, at once | About 500 a second, by calculation. Not built |
| Cache each account's last page | 200 the first time | A cold statement is a first time. Not built |
| Sorted lines as tables of the state machine | One for each run | Every replica writes each transfer eight more times, and applying stalls when that falls behind. At a million a second it is 700 MB/s. Checkpoints, rebuilds and the archive would all carry them. Not built |
| Local files, built when a span has been read often | The same, later | Sorting an epoch takes many minutes, so it would miss the storm that asked for it, and then double the disk unannounced. Not built |
| **Local files, within a size that the operator gives** | One for each file | Chosen. Nothing waits for them, and applying is untouched |

It is off by default, because it more than doubles what a transfer takes on the disk.

## Why it cannot give a wrong answer

A line holds the transfer and its link to the account's previous one. A statement walks the links from the ledger's own head, as before, and asks the index for exactly that line. So a line that is
missing cannot shorten a page: it is read from the log. Each page has a hash, its own number, and a seal made from the hashes of the log and of the segment index at the span's end. A file that survives
a restore to another log fails that seal. An entry is copied only if its bytes decode to the same entry again, so a new field in entries can make the index useless but not wrong.

That also makes repair trivial. A file that fails one read is removed, and built again from the log.

## Smaller choices

- **Pages of 16 KiB, with their first keys in memory.** The device takes about 20 µs for one, against 16 for a block. Keys for single blocks would take four times the memory, and a tree on the disk would double the reads.
- **Direct reads.** A cold page is not wanted again, and would push the recent log out of the page cache.
- **Room.** To give up the oldest file and then build it again would never end. So the index grows backward only while a quarter of its room is free, and no merge takes over an eighth.
  That needs no memory of what was given up. The index also takes at most half of the space that would be free without it, so it is gone before the disk fills.
- **A bit for each entry,** set if it has lines. Such an entry was accepted, so a look-up skips the read of its outcome.

## What it gains

By itself, in [one sitting](results/2027-01-08-storms-banks-and-attacks.md), cold statements went from 228 to 3,939 a second, and from 230 device reads each to 10.
That ledger had 32 million transfers. No file of more than eight real segments has been built, and the cost of building beside the peak was not measured.
Merged files are deleted and not recycled, so [discards](sharing-a-disk.md#discards) may delay commits. That was not measured either.

## Still off by default

In [one short run each](results/2027-01-08-sizing.md), it left the rate of the audit's `target` alone, and added 7% to its p50 and to its usual p99. It made no difference to `peak`.
Those runs say little: by calculation it cannot keep up beyond 250,000 transfers a second, and I did not record how much it had covered.

| Default | Why not |
|---|---|
| A few GB | It would meet the benchmark's goal. But it covers some minutes of a real peak, which the page cache has anyway |
| Hundreds of GB | An upgraded replica would take up to half of its free disk, and 200 MB beyond its memory budget, without being asked |

## In the random runs

One seed in eight runs its cluster a second time with the index on, with 1 MiB, 8 MiB or 1 GiB of room, and with its files among those that get damaged. A second run leaves every seed's first as it was.
With links taken from the wrong side of a transfer, 6 of 12 such runs failed.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### The statement index

With `--statement-index`, a replica keeps a second copy of its newest history, in which each accepted transfer is filed under both its accounts
(`crates/state/src/statement_index/`). Each finished segment is sorted into a file, and eight files are merged into one, up to an epoch. The first key of every 16 KiB page stays in memory,
so one read gives all of an account's lines in a file. So does a bit for each entry, which saves a look-up the read of its outcome.

The index is a cache. It is in no checkpoint or archive, peers never ask for it, and nothing waits for it.

- **It cannot change an answer.** A statement still follows the links from the account's newest transfer, and reads the log for any line that the index lacks. Notes and transfers with attachments are always read there.
- **Each page is verified** by its own hash, its number, and a seal that depends on the whole log up to the file's end. A file that fails a read is removed and built again. Scrubs and `verify` leave it out.
- **The newest history comes first.** When the index reaches its size, its oldest file goes. It also takes at most half of the space that would be free without it, so it is gone before the disk fills.
- **Building gives way to payments,** as scans do. It moves about 1,200 bytes for each transfer, at up to 320 MB/s on one thread. Above about 250,000 transfers a second it falls behind, and catches up later (calculated).
