# The primary's driver: what it does, and what taking work off it gains

**The problem.** At a million entries a second in the production benchmark, the primary's driver was 82 to 86% busy, and no other thread over 42%.
We took it for what limits the rate to 1.5 million and makes the p99 fragile. The aim was to halve its time.

**The aim is missed, and the guess was mostly wrong.** Only some prefetching is in the product, which takes about 20 ns off the driver's 850. Everything that was tried, together, took a third off, and added 3 ms to the wait.
At a million a second, relieving the driver shortened no wait. At 1.5 million it took 7 to 10 ms off the median. The rate hardly moved, because four replicas and their load then fill the machine.

## How it was measured

The machines had 32 virtual AMD EPYC cores, and ran nothing else. Whole runs differ by a fifth there, and by more on a machine's first use of its memory.
So one build had a switch for each variant, and **all replicas changed variant together, by the wall clock, every 300 ms,** in a shuffled order. At higher rates the slots were 0.6 to 1.5 s.
The first quarter of each slot was left out. Each variant had 16 to 20 slots at a million a second, and 4 to 11 at higher rates.

Two variants that should be alike then differ by about 15 ns on the driver, 150 ns in all, and 0.4 ms at p50. Their p99s are decided by a few stalls, and show nothing.
Waits are from a call's decoding to its reply, and leave out the client's own. *All* is every replica's threads, without background work and the archive.
[The patch](the-primarys-driver.patch) has the switches, and the script that adds up their slots. It applies to 6708b082.

## The profile

The driver made 3,900 turns a second, of 220 µs each, for 45,000 requests and 280 batches. So it is mostly working, and not sleeping and waking as a backup's is.

| Share of the thread, before | % | What it is |
|---|--:|---|
| Laying out batches | 17 | Half a millisecond at a time. On a warm core it takes 69 ns an entry, and here 145 |
| Writing to the control links | 13 | About 30 µs a write. On loopback the sender also runs the receiver's TCP, and wakes it |
| Sampling IDs, to estimate their reads | 7 | Cache misses in the request and in the directories |
| The rest of admitting, with the hold gate | 12 | |
| Waking the pools, the writers and the client threads | 8 | |
| Sorting the queue by bank, and taking a batch | 3 | Only when more is waiting than fits in a batch |
| Answering | 5 | |
| The other owners' polls | 12 | |
| Reading the control links, and sleeping | 8 | |

## What each variant gains by itself

These are at a million a second, in ns an entry, against the unchanged variant of the same run. A cell has one figure for each run. In the third run, a variant was added to those above it.

| Variant | The primary's driver | A backup's | All | p50, ms | Kept |
|---|--:|--:|--:|--:|---|
| Unchanged, in three runs | 865; 836; 848 | 497; 484; 474 | 11,945; 11,625; 11,114 | 57.5; 57.1; 55.6 | |
| A job lays out large batches | −59; −70 | +4; +8 | +218; +92 | +0.8; −0.2 | No: [see below](#the-job-which-is-not-in-the-product) |
| **Requests are prefetched, and only sampled ones are walked** | −30; +8; −13 | −10; −1; −5 | −235; +213; −215 | −0.3; 0; −0.1 | Yes |
| The control links are written on another thread | −51; −71 | −7; −7 | +357; +86 | +1.0; +0.3 | No |
| A batch may take 6,000 transfers, if that spares sorting the queue | −2; −4 | −4; −4 | −22; +167 | +0.8; +0.6 | No |
| A request's items are in one allocation, and not two | −12 | −6 | −86 | −0.2 | No |
| The allocator's next free block is prefetched | −17; −16 | −11; −8 | −110; −52 | −0.3; +0.2 | No: it relies on mimalloc's free lists |
| Results of resolving and of background work wait for the next turn | +12 | −7 | +180 | −0.1 | No |
| Clocks are asked every 4 ms, and read indexes every 6 | −55 | −27 | −70 | +1.3 | No |
| Turns are at least 150 µs apart | −61 | −12 | −315 | +0.6 | No |
| 300 µs apart | −110 | −75 | −588 | +2.0 | No |
| 500 µs apart | −144 | −127 | −746 | +4.1 | No |
| The first four together | −146; −158 | −16; −8 | −5; +130 | +0.3; +0.5 | |
| Those, with turns 300 µs apart | −272 | −72 | −229 | +3.4 | |

**A driver that is given less to do makes more turns.** The job removes 145 ns, and the thread gains 65, because it then makes 5,200 turns a second and not 4,100.
Its share of a core therefore says little about its room. The length of a turn says more.

| Nearer the limit | Carried, thousands | The primary's driver | Its turns a second | p50, ms |
|---|--:|--:|--:|--:|
| Offered 1.5 million: unchanged | 1,484 | 524 | 821 | 81.7 |
| The job | 1,470 | 467 | 1,982 | 71.6 |
| Larger batches | 1,464 | 510 | 964 | 77.5 |
| Both | 1,463 | 461 | 2,227 | 69.6 |
| Both, and prefetching | 1,489 | 428 | 2,026 | 74.3 |
| Those, and the control links' thread | 1,500 | 398 | 2,482 | 73.9 |
| Offered 1.7 million, on another machine: unchanged; the first four | 1,517; 1,517 | 537; 449 | 1,593; 3,781 | 72.8; 65.8 |
| Offered 2 million: unchanged; the job and larger batches; the first four | 1,327; 1,557; 1,415 | 565; 412; 415 | 778; 949; 1,683 | 231; 156; 141 |
| `bulk`: unchanged; the job | 2,873; 2,859 | 214; 136 | 1,470; 2,728 | 27.2; 23.7 |

None of those production runs met its limit. The first left 390,401 transfers unanswered, with no wrong answer, and the others did not finish their checks in the few seconds that they were given.
**At 2 million each replica's threads waited 3,200 to 3,900 ns an entry for a core,** about as long as they ran. So this machine cannot show what separate machines would carry.

The clocks' readings are now also combined without allocating. That had no switch. Between two profiles, choosing a hold's stamp fell from about 19 ns an entry to 12.
The prefetching was tidied after it was timed, and not timed again.

**Spacing the turns is the largest saving, and a real trade.** At 300 µs it saves 5% for 2 ms. The target's p99 on real disks is 85 to 102 ms, and has no 2 ms to spare. A cluster that is short of cores would want it.

## The job, which is not in the product

[Its patch](the-primarys-driver.layout.patch) applies to 6708b082, and has its own tests. A batch of 1,500 entries or more is laid out on a thread of its own, one at a time. Until it is appended its requests count as waiting, so a halt still refuses them.

**It failed a test of flow control.** With it, `small_banks_are_served_promptly_in_an_overload_with_large_requests` kept 0.87 of the peak rate, and must keep 0.9. The simulator's other 1,746 cluster tests passed.
I did not find the cause. My guess is that two batches which were sealed in one poll used to share an append, and that the second now waits for a whole turn of the disk.

It also costs 1 to 2% of the processor time in production and 5% in `bulk`, without background work, since the batch crosses one more core. So it gains nothing at the target, and may lose where the disk is the limit.
It is worth another look if separate machines show the driver to be what stops them. Holding the append back while a job is running would be the first thing to try.

## Other work on processor time

| Idea | Result |
|---|---|
| Two client threads in place of eight | Their time fell by 7%, and so did that of applying, in a separate run. No gain |
| Client threads pause from 800 calls a second, and for 1.4 ms | −4 to −9% of those threads, which is 1 to 2% of the whole. The added wait is outside what was measured |
| The compact encoders keep their length in a register | Nothing: 69 ns to seal and 57 to pack, either way (quick, on a warm core) |
| Checksums are computed when a block is full | Not built. The checksum waits for the bytes just stored, which is a quarter of unpacking and a tenth of sealing: about 35 ns in the whole cluster. The sealer checks its back references against the block's final bytes |

An entry still takes 13.5 to 15 µs on four replicas, against a goal of 5.8. `bulk` carried 2.62 and 2.92 million a second in runs of 8 and 10 s, and was not timed beside 09d6704b.
Of its samples, 35% were background work and 24% resolving. A third of that background work is SHA-256, which the receipts' format fixes, and nothing else in it is over 6%.
[The flat profile](the-flat-profile.md#what-is-left)'s list stands, and nothing on it was built.
