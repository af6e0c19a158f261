# Storms of reads

The goal was 15,000 cold look-ups or 2,500 cold statements of 100 lines a second, with payments' p99 up by a quarter at most. **It is not met.** [The figures](results/2027-01-08-holds-and-reads.md) are for one replica.

## The disk's limit

The test disk reads about 52,000 random blocks a second. A look-up needs three: an index leaf, an outcome and a log block. So 17,000 a second fill it, and the log's flushes share it.
A statement needs two for each line, which allows 260 a second. No queue can bring that to 2,500.

## What was built

| Change | Why |
|---|---|
| A budget for reading blocks in clusters of 16 | A storm makes every file look busy, so a look-up read 173 KB. It now reads 18. Statements lost about a fifth of their rate, since some of those neighbours were useful, and delay payments less |
| A queue for look-ups of entries, with up to 32 jobs | They shared six jobs with balances and retries. With the first change, the rate rose from 6,100 to 14,200. The two were not timed apart |
| Small reads fill one job before a second starts | Waking a thread costs more than reading a balance. Not timed |
| A bank with a long, slow backlog is refused on arrival | Each excess call used to take a read index and wait 750 ms for the same refusal. Not timed |
| A controller of their own for look-ups | Under the scans' controller, which tolerates commits that are half as slow again, payments' p99 went from 5 to 12 ms. That is worse than the 9 ms before. The new one tolerates a fifth, and so gives up some of the rate. **Not timed:** on a shared disk, runs of one build differed by more than any effect |

Jobs are blocking threads. Thirty-two come close to filling this disk, so an asynchronous reader would gain little here.

## The second attempt

[The figures](results/2027-01-08-storms-banks-and-attacks.md) show that payments follow the device's reads a second: 24,000 add a fifth to their p99, 35,000 a third, and 46,000 double it.
So 15,000 look-ups a second would need under two reads each on this disk.

| Change | Gain |
|---|---|
| [The statement index](statement-index.md), which replaces the plan below | Seventeen times the statements |
| The limit on jobs grows only while it is used, in smaller steps, and binds scans too | It used to reach 32 while idle, and then swing. Look-ups now add a third to the p99, where they added 70%, and run at 7,000 a second, where they ran at 9,300 |
| Outcomes from the index's bitmap | From 4.2 device reads for each look-up to 3.0. I expected 2. The rest is probably block maps and trees, which outgrow their 8 MiB of cache |
| No hint, and so no cluster, before a lone read | None that shows: 24 to 26 KB for each look-up, against 22 to 23. I had blamed clusters for 7,000 reads a second |
| Answers of over 64 items are encoded on the offload thread | Not timed by itself. Before it, 2,500 statements a second doubled the p99 with the data in memory |

## What was not built at first

Statements need each epoch's lines sorted by account, so that a page is a few reads. That is about 60 more bytes for every transfer, written several times as runs merge, on a path that must take a million entries a second.
A cheaper step would sort only the positions. That halves the reads and lets them all go at once, for about 500 a second.

## The third attempt

**Why look-ups fell from 14,200 to 7,000: it was the code.** The 14,200 came with up to 32 jobs, and took payments' p99 from 5 to 12 ms. On one disk, 3 to 20 fixed jobs had given 4,700 to 17,800.
The controller now stays near its floor of four. Disks differ too: the same controller got 8,000 to 9,600 on [a faster one](results/2027-01-08-sizing.md).

**That disk's roofline** is 86,000 random reads a second, and 64 KiB cost about 2.4 times as much as 4. At 4.2 reads each, that is 20,000 look-ups, and at 230 it is 370 statements.
With `fio`, one writer made 6,800 flushed writes a second alone, and 6,000, 5,600, 4,600 and 5,300 beside 12,000, 22,000, 36,000 and 86,000 reads. So flushes are a quarter slower from about 6,000 look-ups on.

**The disk is not the whole cause,** as I had assumed. In quick runs with the data in memory, 15,000 look-ups a second raised the p99 by 26% and 45% on 12 cores, and by 85% and 165% on 8.
The two client threads were 77% busy, but with eight of them it rose by 60% and 68%.

| Change | Outcome |
|---|---|
| A file earns a cluster for each hit in the page cache | Statements went from 275 to 376 a second, in the median. Payments' p99 meanwhile went from 8.2 to 9.4 ms. Kept: unlimited clusters gave 302 to 407, at 13 ms. The gain needs the outcomes in use to fit the page cache, so history that is far larger gains nothing |
| A cluster for every two hits | In a model, 200 clusters under 1,000 reads never got going: 0.98 of the work, against 0.48. With one hit, the worst case is 1.04 |
| Clusters for a look-up's block maps and trees | **A loss,** from 9,100 to 8,300 a second, and taken back. I expected one read fewer. Each look-up read 33 KB more |
| A larger cache for those blocks, or a cache of one bit for each outcome | Not built. Either would hold all of this benchmark's 32 million transfers, and almost nothing of a real day |

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### Reads and background work

Point reads (up to 64 accounts), look-ups (up to 64 transfers or holds) and scans (statements, pages of the log, larger reads) have a fair queue each.
So do the first outcomes of up to 64 repeats in a write. They delay the payments beside them, so they always get 12 jobs, and wait for no read index: the replica need only have applied that write.
Look-ups get from 4 to 32 jobs, and lose some whenever commits take a fifth longer than usual. The limit grows only while it is in use, and scans get no more.
One controller watches the latency of commits and sets a share from 0.05 to 1. The share scales the number of scans that
run at once. Another sets the speed of scrubbing, which rises until commits take 30% longer. With no replica to spare, a scrub stays at its lowest speed.
A queued read whose caller has gone is not run. reads.md explains what a read costs.
A feed that is catching up just ahead of eight or more banks waits up to a second, so that they share reads (`crates/server/src/rpc/shared_scan.rs`).
