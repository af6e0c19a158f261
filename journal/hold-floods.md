# Floods of holds, and what a hold costs

## The problem

Under three rows of `make attacks`, an honest bank's p99 was 79 to 129 ms against a limit of 50: `hold_flood`, `expiry_flood`
and `expiry_flood_by_the_operator`. Holds had also become dearer when each bank got an expiry queue ([bank-limits.md](bank-limits.md)).

Every figure here is from a machine with a load average of 50 to 90 on 32 cores, with the data in memory.

## Where the time went

I logged the wall time and processor time of every job on the primary, each batch's time in flight, and the honest p99 of each second.

| Suspect | Finding |
|---|---|
| A batch of 10,000 holds | 3 to 4 ms of processor time to resolve, and 3 to 7 ms to apply. Waiting for a core doubled or tripled both |
| Tables that grow, and snapshots that hold the state lock | No. No apply job used more than 10 ms of processor time |
| Seeking expiries | No. It takes 0.1 ms for 2,000 |
| **Trimming the heap** | Each trim took 36 to 160 ms, and apply jobs that had used no processor time waited up to 109 ms for it |
| **The pace of chores** | Applying stopped for about 40 ms as each flood began. In the simulator it stopped for 90 ms |
| **The replication window** | Two of the attacker's requests filled it. 2% of honest calls are batches of 300, which need room there, so they set the p99. I inferred this and did not measure it apart |

I had guessed at the ledger's own tables. They were not the cause of any long wait.

**Trimming.** The allowance in `server/src/heap.rs` fell as holds expired, but the table of holds never frees a slot. So the
replica was trimmed for memory that could not be given back. The allowance now counts the most holds that have been open.
The trimmer also has the priority of other live work, so that it is less often preempted while it holds a heap's lock.

**Chores.** A quiet ledger writes chapters at 8 MB/s, so one step can put the next off for 128 ms. A new ledger's chapters are
small, and a flood fills two in that time, which stops applying. A chapter that applying waits for is no longer paced.

**The window** was given a separate allowance for each bank at the same time ([flow control](../docs/design/write-path.md#flow-control)).

| Honest p99, ms | Before, in several runs | After all three, in one run |
|---|---|---|
| `hold_flood` | 57, 69, 82 | 53 |
| `expiry_flood` | 73, 91 | 36 |
| `expiry_flood_by_the_operator` | 57, 76, 99 | 49 |

The first row still missed the limit on that machine. Its p99 in single seconds ranged from 16 to 90 ms. It also still caused
four trims in 40 s, of 24 to 58 ms. The other two rows caused none.

## The expiry queues

Opening or closing a hold searched a B-tree of banks, that bank's B-tree of holds, and often a third of earliest deadlines.

| Option | Why not |
|---|---|
| A linked list for each bank and timeout | A snapshot must resume from any hold, in order, and a bank can choose a new timeout for every hold |
| Keep new holds out of the tree for a while | Finding what is due would have to search them too |
| **Sorted chunks, a hash index of queues, and a tournament tree of earliest deadlines** | Chosen. The order of holds, and so every snapshot, is unchanged |

These are from `ledger/examples/costs.rs`, changed to open 2 million holds over 900 banks. Each is the range of three runs' medians, in ns.

| For each hold | B-trees | Chunks of 32 |
|---|---|---|
| Open, when it is soon posted | 305 to 430 | 199 to 255 |
| Post it | 327 to 468 | 210 to 250 |
| Open, when it stays | 605 to 778 | 366 to 557 |
| Post, in random order | 1,594 to 2,019 | 1,629 to 3,323 |
| Find and expire | 840 to 1,103 | 734 to 1,152 |
| Memory, in bytes | 123 | 109 |

Closing an old hold gained nothing, since it is all cache misses. A binary search within the chunk seemed to make it worse, so the
search is linear. Chunks of 16 and 64 could not be told from 32 in the noise.

## One large request at a time

The first whole run of `make attacks` at level 4 failed `hold_flood` (122 ms) and `expiry_flood_by_the_operator` (72 ms), on 12 cores. Only the seconds in which the holds were placed were slow.
In a profile those cores were 2% idle, with no hot spot. A request of 10,000 holds took about 25 ms, and a bank's share of the window never fell below two of them.

| Option | Outcome |
|---|---|
| Cheaper holds | The largest function was under 3% of the profile. A flood would also just go faster |
| A lower floor for one bank's share, always | Not built. Between sites, and on slow disks, the second request is what keeps the pipeline full ([A171](bugs/A171.md)) |
| A floor of exactly one full request | Not built. Requests of 9,999 would still go two at a time |
| **A floor of 4,000, while small requests are in flight and links and flushes take under 10 ms** | Chosen. By itself it gave 32 and 35 ms for those rows |

The share still grows to what the cluster applies in 10 ms, so a machine that takes a million a second is as before. [The runs](results/2027-01-08-sizing.md#attacks) were not alternated, and the machine was shared.
I did not measure what the flooding bank loses.
