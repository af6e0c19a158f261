# The ID index

**The problem.** A transfer ID must be recognized at any age, among 15 billion, in under 2 bytes of memory
each. IDs are random, so every new transfer is a search for something absent, in every run: some 20 at 400
million keys and 57 at 15 billion. At 2 million a second, a filter that is wrong once in a thousand costs
40,000 disk reads a second on each replica.

All figures are from one thread of a 32-core machine that was **shared and often fully loaded**. Counts are
exact; times moved by as much as half between runs, so trust the ratios.

## Which filter

24 filters of 16 million keys each, asked about batches of 8,000 absent keys. The contest is
`crates/books/examples/filters.rs` at commit ef01653. Times are the range over two or three runs, the first at 00b84eb.

| | Bits a key | Wrong in a million | ns a probe | ns a key to build |
|---|---|---|---|---|
| Blocked Bloom, one cache line, prefetched | 13.4 | 2,359 | 12 to 20 | 7 to 9 |
| The same | 18.3 | 420 | 12 to 13 | 7 to 9 |
| Binary fuse, 8 bits (`xorf`, which cannot prefetch) | 9.0 | 3,878 | 49 to 52 | 95 to 100 |
| Binary fuse, 16 bits | 18.0 | 15 | 54 to 60 | 100 to 102 |
| **Homogeneous ribbon, 12 columns** | 13.4 | 321 | 29 to 41 | 51 to 56 |
| **Homogeneous ribbon, 16 columns** | 18.3 | 39 | 25 to 39 | 50 to 53 |

Bloom is two or three times as quick, and at the size that we can afford is wrong seven times as often. It
saves some 20 ns a probe, and adds a read to one probe in 500: 10 µs saved for each read, which is about the
processor time of reading and hashing a block, before the wait for the disk and its share of the disk. At 15
billion keys Bloom would read a leaf for one transfer in nine, and the ribbon for one in 70 (extrapolated).
Fuse filters are the most exact for their size, but `xorf` has no size between 9 and 18 bits, each probe
is three cache misses, and building can fail and need all the keys again. The ribbon cannot fail.

Runs of up to 16 chapters get 16 columns. They are two thirds of the runs at 400 million keys, and never hold
more than about 100 chapters, so the extra costs some 50 MB.

## Hostile IDs

Replicas must write the same bytes, so there is no secret to hash with, and a bank can choose where its keys
sort. The obvious ribbon takes a key's slot from its top bits, which makes building sequential. But a ribbon
has only a tenth of its slots spare: a bank that aimed its IDs at one part of the key space would fill that
part, and everyone's searches there would go to disk for as long as the run lived. So shards are cut by count,
and each is hashed with a seed made from the keys in it. Shards, leaves and the sort all guess from an even
spread and fall back on comparing. A bank can still make its *own* transfers cost a read each, as it can by
sending duplicates.

## How many runs

Worked out from the schedule, for chapters of 800,000 keys. Not timed.

| Merge width | Runs, first tenth of 400 million | Last tenth | At 15 billion | Times that a key is written by 400 million; in the end |
|---|---|---|---|---|
| 4 | 6.5 | 16 | 84 | 4; 5 |
| **8** | 9.1 | 21 | 57 | 3; 4 |
| 16 | 13.7 | 44 | 102 | 2; 3 |

A merge holds its inputs' filters and its own. For 512 chapters that is 700 MB more, which at 512 chapters of
history would break the promise of 512 MiB and 2 bytes an entry. So those merges wait for 2,048 chapters, and then
go one at a time.

## What was slow

In the first 40 million keys, ns a key. Before is commit 00b84eb; after is ef01653, on a quiet minute.

| | Before | After | What changed |
|---|---|---|---|
| Search, about 13 runs | 330 | 200 | One key in 16 passes the first plane, and each cost a wrong branch and an unprefetched miss. Now the survivors of a plane are gathered without branches, and prefetched. With 650 MB of filters on a busy machine the gain was lost in the noise |
| Claim | 70 | 39 | Linear probing mispredicted on most claims and in every split. A bucket of one cache line is compared whole |
| Slowest batch of 8,000 claims | 3.4 ms | 0.7 ms | Pages fill at one rate, so they all split within a few batches. Each now has its own limit |
| Write a chapter's run | 155 | 105 | A counting sort on the scrambled bits |

Wrong guesses: that a prefetched probe would be bound by memory (it is over a hundred instructions, and most
of its time is those), and that BLAKE3 would be the larger part of writing (it is about a tenth). Building for
x86-64-v3 gained about a tenth, which did not seem worth a second code path.

The slowest single claim on the way to 1.3 million was 95 to 160 µs, and 330 µs in a new process, whose memory
had never been touched. A run of 20 keys takes 9 µs to make, which matters to the simulator.

## To 400 million

`cargo run --release -p mendlog-books --example id_index -- 400`, with the disk in memory, and each merge left
until it is due. The machine's load was 20 to 35.

| Keys | Runs | Search | Claim | Write | Merge | Reads in a million | Written | On disk | In memory |
|---|---|---|---|---|---|---|---|---|---|
| | | ns | ns | ns | ns | | bytes a key | | |
| 40 million | 15 | 218 | 64 | 148 | 111 | 172 | 40 | 22.6 | 2.33 |
| 120 | 17 | 321 | 50 | 116 | 122 | 537 | 44 | 22.5 | 2.06 |
| 200 | 19 | 425 | 54 | 122 | 271 | 1,042 | 72 | 22.3 | 1.85 |
| 320 | 22 | 524 | 57 | 120 | 275 | 2,037 | 72 | 22.3 | 1.83 |
| 400 | 17 | 544 | 50 | 115 | 247 | 2,706 | 76 | 22.3 | 1.77 |

Each row is the tenth that ends there. Opening all the runs then took 0.6 s, with no disk to wait for. Long
runs take 1.71 bytes a key of memory.

The index's whole cost grows from 540 to 960 ns a key, so **on one core it would not keep 70% of its speed**.
Only the claim, which does not grow, is on the thread that applies the log. Searching and merging are jobs for
other cores: about two of them at 2 million a second.
