# Reading through the page cache

**The problem.** With 3,000 statements a second beside the peak, reads had a p99 of 14 s and payments' p99 doubled. Every read
bypassed the kernel's cache, the replica's own held three seconds of log, and each reader made one request at a time. At 1,000
statements a second the six replicas sent their shared device 29,000 requests a second, about half of what it can do. Duplicate
IDs had the same cost: one read each, on every replica, one after another within a batch.

The 14 s is from a quiet machine. All other figures are from the 32-core virtual machine at a **load average of 40 to 75**, with the outside audit's load. They are single
runs. Counts of requests and waits can be trusted, processor time roughly, and latencies hardly at all. The device's counts include
a little from other work.

## The options

Only the last was built. The others' figures are arithmetic.

| | Why not |
|---|---|
| Cache each account's last page | Accounts are asked about in proportion to their traffic. At these rates an account gains some 600 lines between two statements at one replica, so the cached page is never wanted again |
| Store each chapter again in order of account | Another 50 bytes a transfer, against a limit of 120 with 113 used. A quiet account has one line in a chapter anyway |
| A larger block cache | The peak writes 10 MB of log a second, and the margin under the memory limit is about 100 MB at worst |
| io_uring, or a pool of reader threads | Overlaps the waits but makes as many requests, and it is requests that delay the log's flushes |
| **The kernel's page cache, with `POSIX_FADV_WILLNEED`** | Uses memory that is spare anyway. The hint overlaps reads with no threads, and can fetch a cluster in one request |

Reads had bypassed the page cache because a scrub that reads it checks nothing. But that applies only to checks. A query knows
the hash that it expects, so a stale or wrong page costs one more read and nothing else.

## What it gave

| For all six replicas | Device reads a second, before | After |
|---|---|---|
| The peak, a million accounts, 1,000 statements a second | 29,400 | 1,800 |
| The same with 3,000 | Not run | 2,100, with a read p99 of 61 ms and none refused |
| `files` (the generator fell behind in the second run) | 12,500 | 1,600 |
| A draw with 16% duplicates (it fell behind in both) | 39,400 | 5,800 |

The read threads of one replica went from about 27% of a core to 14% at 1,000 statements a second. The *bytes* read are about
the same as before, or up to twice as many, since each replica now reads most of its recent log back once.

For old history, one replica had 35 million entries in 38 chapters, and was restarted with its files evicted. A statement of
65 lines made the reader wait for the disk 305 times before, and 74 times after: once a line, and a few more. Asked again, it
waited 62 times before and once after.

## Wrong guesses, and what is left

- I first overlapped a chapter's reads only when its root was not cached. That still left 2.5 waits a line, because a root stays
  cached long after the rest of its tree has gone.
- A simulated follower never finished a page of 256 entries before its deadline, on a slow disk with no cache. Each entry read
  its table leaf and its tree again. A query now keeps the last leaf that it used.
- I expected one large cost in applying. The profile under `headroom` is flat and is mostly cache misses: the rules 15%, claiming IDs
  13%, the holds' table 15%, and the B-trees of the expiry queues 14%. Only the second look-up of each hold was removed, and I
  did not measure that alone.
- With no spare memory, a busy file's clusters are evicted before they are used, and each miss costs the device about twice
  what it did. With the files evicted several times a second, 3,000 statements a second made 14,000 requests and read 880 MB a second.
- The simulated disk has no page cache, so random seeds take only the fallback. The store's tests give it wrong pages.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### Where a block is looked for

| | Holds | Size |
|---|---|---|
| 1. The block cache | The newest log blocks; tables' leaves; tables' Merkle trees and block maps. Each has its own part, so none evicts another | `--cache`, 48 MiB: two thirds, a sixth and a sixth. With an archive, the first part grows under heavy load by up to 64 MiB |
| 2. Recent runs | The newest runs of the ID index, as they were written | 16 bytes an account |
| 3. The kernel's page cache | Whatever these reads have fetched. New snapshots and runs that will be merged. While these reads are frequent, also other new runs and segment indexes, at eight blocks for each read | The machine's spare memory |
| 4. The device, with `O_DIRECT` | Everything | |

The page cache is never trusted. Each block from it is hashed and compared with the hash that the reader expects. After a
mismatch or an error the device is read, and only that read can report damage. Merges use it only for tables that this process wrote there. The log's writes, scrubs, repairs and
replays bypass it. A replica needs none of it to be correct, and it is not part of the replica's resident memory.

### Fewer requests, and fewer waits

- **Scans read a busy file in clusters** of 64 KiB, so recent history is fetched about once, in a sixteenth of the requests.
  A file that is seldom read for its size, such as an old log file or a long run, is read a block at a time
  (`crates/server/src/disk/page_cache.rs`). Look-ups and checks of IDs read single blocks, and so do scans while the disk is strained.
  All files share 1,024 clusters a second, and each earns one more for every hit in the page cache. So in a storm, clusters go on only where they save work.
- **Independent blocks are asked for eight at a time:** the log blocks of a page, and the index leaves of a batch
  (`Store::read_scattered`).
- **In a cold part of a segment,** the tree, the outcome and the block map are asked for together, since their addresses follow
  from the position. A statement's outcomes are still read one after another, because each holds the link to the next.
- **A query reads a leaf once** for all its neighboring entries, whatever the caches hold.
