# The allocator, and pauses of a tenth of a second

**The problem.** Two of twenty random workloads failed, each with one pause of about 110 ms. The suspects were maintenance I/O and
the failure detector. A temporary probe logged every slow job, write and turn of the loop on all six replicas, beside each gap in commits.

**Neither failure was reproduced.** The two workloads passed in four runs on a quiet 32-core machine, with no gap above 52 ms. (Two runs on a busy
machine missed their limit, but the load generator itself was 200 to 650 ms late.) But the probe found one thing of ours that can stop a replica for that long.

## The trimmer

glibc keeps an arena for each thread at its peak size, so a thread called `malloc_trim` whenever a replica came near its memory budget.

- One call took **29 to 64 ms** on the quiet machine and **32 to 90 ms** on a busy one. It holds each arena's lock in turn, so the loop
  and the apply thread stop at their next allocation. It is repeated after each 16 MiB of growth.
- In both workloads it begins at about 390 MiB, and they peak at 368 and 370 MiB. So a slightly larger backlog sets it off, on
  all six at about the same time. That fits a failure in one run of ten.
- With the threshold lowered by 60 MiB, the longest gaps in commits were 27 ms (quiet) and 53 ms (busy), both during a trim.

So it is the likeliest cause, and not a proven one.

## The options

One replica with 100,000 accounts took full batches for 30 s, with its data in memory. The four ran side by side, once.

| | Transfers a second | Peak, MiB | The documented limit |
|---|---|---|---|
| glibc and the trimmer | 1.76 million | 471 | 624 |
| **mimalloc, returning free memory after 1 s** | 2.38 million | 545 | 660 |
| After 100 ms | 2.13 million | 504 | 645 |
| After 10 ms | 1.95 million | 460 | 635 |

glibc without the trimmer [exceeds the limit](wake-ups.md#tuning-for-one-machine). mimalloc needs no trimmer, so that was deleted.
I first chose 100 ms, for the memory. That cost six replicas an eighth of their rate in full batches, so the default is back.

At the peak the allocator makes no difference that I could measure: 74 or 75 µs for a transfer with mimalloc, and 71 to 80 with glibc.
Huge pages for the whole heap gained nothing either, with mimalloc or jemalloc, and added 80 to 160 MiB. They stay off.

## The other gaps

Gaps of 20 to 60 ms remain, about one in a run.

- In some, the shared disk stalls for all six while they write a segment's index. Smaller pieces, with or without rests between them,
  changed nothing, so [deleting that pacing](write-path.md) was not to blame.
- In others, the loops of one to four replicas stop, in no job and no turn. My guess was the ring. If a direct write ends before its
  submission returns, the kernel flushes on the submitting thread, and that was seen in 3 of 27,600 sleeps of the loop.
  But sending every write to a kernel worker (`IOSQE_ASYNC`) left those gaps as they were, and cost 0.15 ms. I suspect the host.

## Pages that threads keep

**The problem.** `make soak` failed because resident memory rose by about 10 MiB at each pause of the primary ([pruning.md](pruning.md#what-the-soak-test-found)).

**It was not a leak.** With a counting allocator, the live heap went from about 63 to 71 MiB over a whole run, as the bounded caches filled. Anonymous memory went from 119 to 172 MiB.
A walk of mimalloc's pages, with `mincore`, showed where the rest was. Pages that a thread owned and that held no block at all grew from 30 to 62 MiB. mimalloc keeps one page, of 64 or
512 KiB, for each size of block in each of some fifty threads, and a page that is cut from recycled memory is resident in full.

Six replicas took 20,000 transfers a second, each with its own setting and each paused for 2 s in every 20. These are single runs on a busy machine. The last two rows are from a second run.

| | Anonymous MiB, at first | After six pauses |
|---|--:|--:|
| As it was | 128, and 138 in the second run | 169, and 194 |
| mimalloc collects after every 50 slow allocations | 128 | 216 |
| Free memory is returned after 10 ms | 111 | 180 |
| Free memory is returned at once | 72 | 107 |
| Every thread frees its empty pages once a second | 100 to 133 | 130 to 174 |
| Every thread also hands its partly used pages to the others | 105 to 117 | 119 to 131 |

I expected more frequent collection to work, but a thread that seldom allocates never gets that far. Returning memory at once saves the most, but it still grows, and a delay of 10 ms
had already cost full batches a sixth of their rate. Handing pages over takes a process-wide lock. So **threads that payments wait for only free their empty pages, and the other
threads hand over all of theirs.** In the soak test that did about as well as the last row. [The results](results/2027-01-02-pruning.md#the-soak-test) have the runs.

**That was not enough:** the soak test still rose by 11 to 14%. I had taken the filling of the caches for harmless, since they are bounded. But they had reached 37 MB, with blocks
of tables that had long been deleted. Removing a table now evicts its blocks, and the next run rose by 6% and passed.

### Handing over on busy threads too

At level 4, two runs of the soak test rose by 10.9% and 9.2%, against a limit of 10%. Most of that is one step of 12 MiB, after the replica's second pause. It is nearly flat from then on.
So I let the threads that payments wait for hand over their pages every 8 s, when nobody else had the turn ([the patch](allocator.patch)). That run rose by 5.5%, but only because it began higher:
it ended at 214 MiB, against 208 and 216. It is not in the code. The margin stays thin, and I did not find what the step is made of.
