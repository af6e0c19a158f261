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
