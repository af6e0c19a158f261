# Accounts in memory

**The problem.** One thread applies every transfer, so whatever stops it stops all 900 banks. It has to find
two of 40 million accounts by random ID, let that table grow, and write all of it to a checkpoint, never
pausing for much over a millisecond and within 128 bytes an account or open hold. Banks choose hold and client
IDs, and may choose them badly on purpose. Snapshots must be the same bytes on every replica.

All figures are from `cargo run --release -p mendlog-ledger --example costs`, on a 32-core virtual machine
that was shared with builds and tests. The same binary varied by half from run to run, so variants were run
side by side where a table says so. A call is 1,000 operations, and times include the example's own check of
the outcomes.

## What we have

Two runs at commit 68ecdfd, with 40 million accounts and 5 million holds, at a load average of about 20:

| | |
|---|---|
| A transfer in a batch: Zipf; uniform | 140 and 205 ns; 165 and 187 ns |
| A uniform transfer as a request of its own: prefetched among its neighbours; not | 240 and 418 ns; 557 and 786 ns |
| A uniform transfer during a scan, between its slices | 414 and 491 ns |
| Opening a hold; posting one at random; finding and expiring one | 413 and 570 ns; 1.4 and 2.0 µs; 503 and 637 ns |
| Memory: an account; more during a scan under load; a hold | 82.7 bytes; 3.0; 105.3 |
| Scan: to begin; a slice of 32 KiB; the worst slice; in all | 0.2 to 0.3 ms; 30 to 41 µs; 0.2 ms; 1.0 to 1.3 s |
| Snapshot; restoring it | 26.1 bytes an account; 4.0 and 5.2 s |
| Checking and noting a request: 1,000 clients; 500,000 | 43 and 53 ns; 100 and 170 ns |

We wanted 150 ns a transfer and 3 s for a restore. Only Zipf traffic met the first, in the better run, and
nothing met the second. For scale, a C loop that only prefetches and reads random cache lines in 3 GiB took
19 to 26 ns a line here, and a transfer needs four.

## Records in the order of their opening, and an index beside them

Putting records in the hash table itself would cost one miss instead of two. We did not build it. At the
load that a growing table averages it comes to well over 100 bytes an account, and its order depends on the
seed, so either the seed is part of the replicated state or every snapshot is a sort. With a slab, a snapshot is
a walk, and a hold names its accounts in four bytes each.

The index is extendible hashing, with pages of 32 KiB that split one at a time. Each page has its own limit,
because pages fill in step and would otherwise split in a wave. We built two kinds of page, and two ways to
prefetch. Medians of four runs side by side, in ns:

| Page | Prefetch | Uniform | Zipf | Uniform, single, no prefetch | Restore, per account |
|---|---|---|---|---|---|
| Linear probing (e0665f0) | As each address is known | 227 | 170 | 689 | 127 |
| Buckets of a cache line (a51b497) | As each address is known | 222 | 174 | 717 | 108 |
| Linear probing | In bursts | 190 | 147 | 504 | 128 |
| Buckets (55a54a8, kept) | In bursts | 200 | 143 | 707 | 100 |

**A wrong guess:** that the time went on mispredicted branches in the probe, which buckets would remove.
Look-ups were no faster. The profile put the time on the prefetch instructions themselves, which we read as
waiting for the walk of the page tables: two-thirds of the restore's decoding was one such instruction.
Issuing them back to back gave 10 to 18%. Buckets stayed because they insert faster, and a restart waits for that.

The hash is multiply-add-shift under a secret seed, chosen for its guarantee against chosen keys and not by
measurement.

## Huge pages, and the first write to one

Side by side, huge pages took a uniform transfer from 266 to 191 ns, and a Zipf one from 248 to 179.

**What we had not expected:** the first restore took 12.5 s, and opening accounts paused for 5 to 12 ms at a
time, in a table that copies nothing as it grows. It was the kernel clearing new pages. This machine gives
free memory back to its host, and touching 3 GiB took 0.3 s just after it had been used, but 2.6 to 6.7 s
after a rest. Small pages only spread that out: 13.3 s, with a p99.9 of 0.8 ms for opening accounts against 4.7.

So the slab says which pages it will need next, and two spare threads fault them in (`memory::warm_forever`).
A restore went from 11 to 19 s down to 4 to 7 s. It did not end the pauses for holds (db13bb6: p99.9 still
6 to 12 ms, on a busy machine), probably because the allocator, growing its heap for the queue of deadlines,
waits on the same lock of the address space. Holds grow with live traffic, so they and the clients now use small pages, and
their worst call in the two runs was 0.9 and 1.6 ms.

**Two pauses remain.** Opening accounts by the million still has calls of 8 to 25 ms. And after 2.5 million
holds were posted in random order, the first dozen batches of expiries were slow, up to 7 and 11 ms; we
suspect the allocator sorting the freed nodes, and have not confirmed it.

## Snapshots without a pause

Copying pages on write was not built: under uniform traffic nearly every page is touched within seconds, which
doubles the memory. A scan instead puts aside the 40 bytes of an account that is about to change ahead of it.
Every account already has the position of its newest transfer, for statements, so that says whether it has
changed since the scan began, for any number of scans and with no mark to clear. A chain puts its old values
aside only once it has succeeded, so a bank cannot swell a scan with chains that fail.

The 3 bytes an account are for a snapshot written at 50 MB/s under 150,000 uniform transfers a second. A scan
that is starved costs more, up to 40 bytes and a vector's slack for each account. The clients are few enough to
copy on write, in groups of 128.

## Holds

A B-tree on (deadline, position) is both the queue for expiry and the order of the snapshot. It is the slow
part of closing a hold at random among millions, at over a microsecond, which is still a fifth to a third of
a core if all 150,000 a second were that. A table of holds stays as large as it has ever been, until a restart.

Two traps were found by thinking it through, and each has a test. A hold that takes longer to commit than its
timeout lands behind the primary's cursor and would never expire, so the cursor went back for it. (The primary
came to seek each lot afresh, once the last was applied, and the cursor is gone.) And a scan
that passed over a fixed number of newer holds in each slice could be outrun for ever.

## How far the tests can be trusted

`cargo mutants` at 55a54a8 made 587 mutants that compile, and 80 survived. None was in `rules.rs`. Most change
only speed or an estimate (prefetching, hashing, load limits, size hints) or nothing at all. Tests were then
added for those that mattered: the 30-day limit, the counts, impossible holds in a snapshot, and the index's
bookkeeping on removal. It has not been run again since. Changing each byte of a snapshot found one real gap:
a restore accepted a hold between two currencies, which could never have expired.
