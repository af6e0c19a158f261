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

## What was not built

Statements need each epoch's lines sorted by account, so that a page is a few reads. That is about 60 more bytes for every transfer, written several times as runs merge, on a path that must take a million entries a second.
A cheaper step would sort only the positions. That halves the reads and lets them all go at once, for about 500 a second.
