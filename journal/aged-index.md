# A look-up that costs the same at any age

**The problem.** Every new ID probed the ribbon filter of every run, and no run is longer than an epoch of 300 million entries. A review gave one replica filters of the real
number and size. Its rate in full batches fell from 1.55 million a second to 365,000 with 5.9 billion IDs in the window, 214,000 with 13 billion, and 67,000 with 50 billion.
Even on a young ledger, the index took 23% of all processor time.

[The design page](../docs/design/transfer-ids.md#looking-an-id-up) has what was built. **Only that was built. The other options' figures are calculated.**

## The roofline

A probe costs its page walks, and not its cache lines. One thread made random reads, 64 prefetched at a time, on a busy virtual machine. Nanoseconds for each place, from one run:

| Table | Huge pages, one line | Three adjacent lines | Small pages, one line |
|---|--:|--:|--:|
| 64 MB | 12 | 23 | 13 |
| 1 GB | 14 | 18 | 42 |
| 4 GB | 38 | 34 | 85 |

So a structure may read a few adjacent lines, but few places. To say which of 44 runs has a key, and be wrong once in 1,400, takes at least 16 bits a key and about 1.5 more. The budget was 20.

## Random IDs

| Option | Against it |
|---|---|
| Longer runs | An epoch is the unit of deletion and archiving, and merges would need ten times the spare disk |
| One Bloom or cuckoo filter for the window | It does not say which run, so a hit reads 44 leaves. Bloom cannot forget an epoch |
| A cuckoo table of (fingerprint, epoch) | It cannot grow without the keys. It is mutable, so it must be saved, and a stale copy says "absent" wrongly |
| All runs' filters interleaved bit by bit | Runs would need equal sizes. A ribbon probe would read 5 KB |
| One Elias-Fano list of (fingerprint, run) | Each probe needs a select, and baseline x86-64 has no popcount. Adding a run decodes every entry, about 130 ns for each new ID |
| **Each run's Elias-Fano list, with the low halves interleaved by bucket** | Chosen. A bucket grows by 2 bytes for each run |

The run's number is stored nowhere. It follows from the upper halves, which stay with each run and are read only after a match. So a probe is one offset and a vector comparison,
and adding a run is a copy. The lists are in the runs, under their hashes, so there is no local file to save, damage or distrust.

A directory for the whole window would be copied at each flush, which is 30 GB seven times a second. Hence one for each tier: four probes at most, against 58 and more.
Adding an epoch still copies its tier's directory, so **upkeep does grow with age, slowly**: 15 ns an ID with 4 epochs, and 20 with 19. Inserting in place would save little, since an epoch's keys touch half of all the lines anyway.

Readers keep old catalogs for as long as they like. Versions in the directory were the first idea. Instead each run holds a token, and its fingerprints go only once the token is dead.

## Version 7 IDs

Plain ranges for each bank fail on outliers. One ID from the year 9000 would put every later ID within that run's range, at a disk read each, and 128 random bits look like version 7 once in 64 times.
So only IDs dated near their entries count, and the rest are treated as random. The price: IDs with made-up dates, or from a clock that is over 10 s fast, cost a random ID's memory. They are as fast.

The date is lost when a key is hashed, so `Key` carries it in its seven spare bytes. Holds' closings use the same ranges, by the hold's position, since two-step payments make one for nearly every post.

Fitting 50 billion IDs in 4 GB took two more changes. Fences of eight bytes would take 2.0 GB, so they are two-byte distances from a line. Skip keys are 3% of all keys, and would take 3.6 GB in the directory, so they keep a ribbon filter, with one plane fewer.

## Wrong guesses

- **That advice would give huge pages.** Memory from the allocator is unaligned, or already faulted in. With mappings of their own, prefetching took about 200 ns an ID instead of 285, at 5.9 billion IDs. These are two profiles on a busy machine.
- **That runs always leave oldest first.** A merged run of kept IDs leaves from the middle, and moving everything before it cost 3.7 ns for each key in the window. Such a run now stays until it is in front, or a sixteenth of the shard is waste.
- **That the window's bound could stay at two bytes an entry.** That is too few for random IDs, and forty times too many for timely ones. It now starts from what the runs take. A replica that is being rebuilt then has a small figure,
  and the lowest applies to all, so it adds the entries that it has yet to apply.

## What it costs

A random ID takes 2.3 to 2.4 bytes of memory instead of 1.76, and half a byte more disk. The epochs' directory also has 0.5 GB of offsets from its first run on, so a window of 1.5 billion takes 2.7 bytes an ID.

## The benchmark

The feature `aged-window` generates sorted keys, and passes them through the code that compactions use. Summaries, directories and false positives are therefore real, and of the real size.
The runs of a tier share one table on disk, which `testing/scale/aged.py` keeps out of the page cache. It flatters the product in two ways. One table's hashes stay cached, where a real window's take 1 GB.
And a load of seconds never merges an epoch, which a real ledger does all the time, on one more thread.

The example `aged_index` compares it with whole runs. One run each, on an idle 32-core machine, at b795e72a. Look-ups are on one thread, and include their reads.

| Random IDs | On disk | Memory | Look-up in batches of 8,000; of 300 | Reads in a million | Loading, on 16 threads |
|---|---|--:|--:|--:|--:|
| 1.5 billion | Whole runs, 34 GB | 4.05 GB | 256; 371 ns | 661; 597 | 1.6 s |
| 1.5 billion | Shared tables | 4.05 GB | 250; 297 ns | 560; 472 | |
| 5.9 billion | Summaries | 14.13 GB | | | 8.2 s, which is 1.7 GB/s |

Four tiers are eight places, or about 130 ns by the roofline, so a look-up is within twice that. One directory for the two lowest tiers would save two places, and was not tried.

Run the example with `cargo run --release -p mendlog-server --features aged-window --example aged_index`.

## A whole replica

[Sizing](../docs/performance.md#memory) has every run of this, at 4aa5b7dd:

    testing/scale/aged.py --load "--batch=8000 --clients=16 --accounts=1000000 --duration=8s --threads=12" random:0 random:13e9 version-7:0 version-7:50e9

| | Goal | The review, at bd276b04 | Each run, against the young one before it | Memory beyond the young replica's |
|---|--:|--:|---|--:|
| 13 billion random IDs | 80% | 14% | 99%, 97%, 97% | 2.35 to 2.41 bytes an ID |
| 50 billion version 7 IDs | 90% | 4% | **85%**, 99%, 93% | 2.2 to 2.7 GB |

One run missed its goal, and the cause was not found. The review aged its replica in another way, so its figures are not from the same benchmark.
The young rate includes that day's changes to apply. What this change gains by itself on a young ledger was not measured.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### Looking an ID up

Nearly every ID is new, so a look-up must rule it out without the disk, at the same cost however many runs the window has. The code is in `crates/state/src/index/`.

| A run's keys | Are ruled out by | Memory for each |
|---|---|---|
| *Timely* version 7 IDs, dated within about a minute of their entries | Each sender's range of dates in the run, and then the run's Bloom filter | 1.3 bytes until the run is half an epoch old. Then the filter stays on disk |
| Other IDs, and requests | The *directory* of the run's tier | 2.3 bytes |
| Statements' skip keys, and closings long after their holds | A ribbon filter in each run, which only queries probe | 1.1 to 1.7 bytes |
| Any key of a run from below level 4 | That run's ribbon filter, which every payment probes | 1.7 bytes |

**Ranges.** A new version 7 ID is later than its sender's range in every run, so it probes none of their filters. An ID with a date from last week or the year 9000 is stored as a random one is, and widens no range.
Sending an ID that falls within an old run's range costs one read, as a duplicate does. `created_at` plays no part, since a repeat may come with another.

**Directories.** There are four tiers of runs, and the highest has every epoch and every run of kept IDs. A directory divides the key space into buckets, and stores 16 more bits of each key in its bucket,
run after run. A probe reads where the bucket starts, and then the bucket: about 2 bytes for each run. After a match, each run's own count for that bucket says whose it is, and one leaf of that run is read.
With 13 billion random IDs, about one new ID in 800 costs such a read.

A directory is rewritten a shard at a time when a run joins it, and loses dropped runs then. It is never saved, but built from the runs' verified blocks.
A run can be searched only after it has joined, and leaves only when no reader has it. So a directory is never stale.
