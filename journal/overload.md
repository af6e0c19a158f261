# Overload, greedy neighbours and slow replicas

**The aims.** Offered twice what it can do, the cluster keeps 90% of its best rate in bounded memory, and is normal 2 s after the end. A flood
leaves a small bank's p99 within twice its usual. A slow backup costs nothing, and a slow primary is replaced.

Figures are single runs of `scripts/bench/overload.py`, with six replicas and the load on one 32-core machine. It was often shared, so the load average is given.

## What broke

**Retries were logged.** Late answers make clients send again, and a copy that reached the primary before its original had run was logged too. That is
safe, but in one overloaded run of full batches, 23.8 million entries held about 18.5 million transfers. A copy of a large request now waits for the
original's answer (`service/echoes.rs`).

**Queues were bounded in bytes, and not in time.** A door has room for 170,000 single transfers, so as to ride out a fail-over. Kept full, that is seconds
of waiting. A short queue would refuse payments during every fail-over, so a door shortens its queue only once all its answers have been late for half
a second (`service/congestion.rs`).

**Leadership went round in circles.** On a saturated disk every replica is slow by turns, and each primary resigned to one that looked better:
36 views in about half a minute. A primary that is merely slow now stays for 2.7 s after its election. *A wrong first try:* that also kept in office a primary
whose books were closed, which the evaluation's tests caught.

**Two more were found by reading,** and not measured before they were changed. Large writes could fill a door's queue and have small ones refused; each now has its own
room. And 10,000 items were decoded or encoded on the thread that serves everyone else; that is now done on a second (`rpc/back_room.rs`). Pages of `ReadLog` still are not.

## Twice the best rate

| | Data | Load average | Best, a second | Kept | View changes | Peak MiB |
|---|---|---|---|---|---|---|
| Singles, before shedding early | Memory | 71 | 197,000 | 57% | 5 | 468 |
| Singles, after (0a278b7) | Memory | 53 | 312,000 | 99% | 0 | 430 |
| Singles (f0b3f09) | Disk | Idle otherwise | 877,000 | **15%** | 0 | 558 |
| Batches (f0b3f09) | Memory | 94 | 530,000 | 99% | 3 | 423 |
| | Disk | 13 | 1,989,000 | **81%** | 0 | 529 |
| | Memory | 5 | 1,991,000 | **87%** | 0 | 441 |
| Batches, with a small bank paying too (0a278b7) | Memory | 20 | 2,438,000 alone | 57% | 0 | 453 |

**Singles collapsed,** in three runs of three. The 99% was on a machine so busy that the best rate was low. We guessed that the clients were
working through requests that had already run, and that was half of it. There were three causes.

1. Each repeat of a small request cost every replica a read, in turn ([who-answers.md](who-answers.md#the-fail-over)).
2. A refusal ended its stream after 100 ms, when the stream's other requests needed a second, so they all came again. They now get their time.
3. Doors took all that they were offered until they had been late for half a second. By then hundreds of clients had taken the delay for silence, and moved.
   Now a client thread gives the replica about as many requests as it has answered in half a timeout, with an equal share for each stream, and keeps
   the rest in line. A line that is a second long is shed (`rpc/crowd.rs`). Simply not reading the stream was the plan, but HTTP/2 would then
   have held up to 2 MiB for each, charged to nobody.

| Singles, on disk, single runs | Clients | Best, a second | Kept | Moves |
|---|---|---|---|---|
| With the first two mended (cb6ae14 and later) | 48 | 752,000; 818,000; 825,000 | 86%; 73%; 38% | 716 in the last |
| The same, with the replicas on five cores | 48 | 352,000 | 81% | 182 |
| | 600 | 272,000 | 55% | 17,823 |
| With all three (f5dec38), on five cores | 48 | 338,000 | 86% | 169 |
| | 600 | 253,000 | 87% | 5,926 |

The replicas were put on five cores because at 1.6 million a second it is the generator that is overloaded: its threads were full, and the primary's loop half idle.
In one more run with 48 clients the backlog outlasted the generator's deadlines, and it could not check the balances. [docs/performance.md](results/2027-01-01-one-machine.md) has the last figures.

In the other runs the clients went on sending what had been refused for 1 to 6 s after the offer ended (14 s in the first row). A small bank's p99 was
within twice its usual at once after that, but for stray quarter-seconds at 2 and 4 s in the two quiet runs of batches. The last row is by design: while small requests are about, only one large
batch is under way at a time. Under an overload of *singles* a small bank used to be shed like anyone else, and waited 1 to 2 s. It now has its stream's share, but a bank can open more streams.

## Floods

A small bank's p99 at 2,000 a second, in the median second, as a multiple of its usual 4 to 6 ms. Beside it, 48 connections ask again as soon as they are answered. On a 32-core
machine (AMD EPYC) that ran nothing else, one run before and three after, but for the first two rows, which are of f0b3f09 on another machine.

| | Before (4421df0) | Calls a second | After | Calls a second |
|---|---|---|---|---|
| Look-ups of one ID | 1.1 | 7,900 | | |
| Retries of 2 transfers | 1.9 | 10,800 | | |
| Look-ups of 10,000 accounts | **2.5** | 3,000 | 1.5, 1.6, 1.5 | 580 to 660 |
| Look-ups of 10,000 old IDs | **2.6** | 250 | 1.9, 1.7, 2.0 | 44 to 50 |
| Retries of 10,000 old transfers | **9.6** | 3,700 | 1.4, 1.4, 1.4 | 710 to 880 |
| New batches of 10,000 | **6.1** | 84 | **4.5, 5.2, 4.7** | 80 to 83 |

Heavy errands were limited to three at once on each replica, but not in bytes a second, and eighteen of them read some 1.5 GB/s from the one disk that all six logs flush to.
Now each is followed by a rest, which the same kind of throttle sets as [paces a catch-up](catch-up-budget.md) (a9a02da). The rest goes by the time that the errand took, since
an item's cost is not known beforehand: an old ID can take three reads, and a retried transfer a hundredth of one. But it is never more than 40 µs an item, so that a statement, which is slow because
its reads follow one another, is hardly held up. The throttle takes most of a second to bite, and the worst second of a flood of retries still had a p99 of 16 to 28 ms.
Old IDs are on the line, because that cap binds.

**New batches still miss,** and that is built in: a request is atomic, so a small one that comes just after 10,000 transfers waits until they have been written, resolved and applied.
Pacing could make that rarer than one time in a hundred only by allowing about one batch a second. The floods of small calls were bound by their Python senders, and so prove less.

## Slow replicas

The median second's p99 in ms, under 60,000 single transfers a second. A slow disk is 25 ms more for each write and flush of the log and the record. At f0b3f09, load average 11 to 14.

| | Before | Meanwhile | After | |
|---|---|---|---|---|
| A frozen backup, with no clients of its own | 5.8 | 6.3 | 6.1 | |
| A backup with a slow disk | 22 | 5.4 | 12 | The disk itself was uneven in this run |
| A primary with a slow disk | 5.3 | 7.9 | 6.2 | Replaced after 1.2 s |

## The last figures

One run each at edf1d87, on the quiet Xeon machine. Batches at twice the best rate kept 84%. The second of those two spells begins after some 9 GB and ends after 17, which is close to [where that disk slows](peak-latency.md#what-bounds-it), but we did not trace it.
The floods, in the order of their table, cost 1.1, 1.2, 1.2, **3.4**, 1.2 and **5.4** times a usual 3.9 ms. So look-ups of old IDs, which were on the line on the other machine, are over it on this one, at the same 50 calls a second.
A frozen backup, a slow one and a slow primary left the median second's p99 at 4.7 to 5.1 ms, and that primary was replaced in 1.1 s.

At a5e3aa8, on an EPYC host, each was run three times: [docs/performance.md](results/2027-01-01-one-machine.md#overload-floods-and-slow-replicas) has the table. [Old IDs are mended](large-reads.md). Two things came of it.

**Our measure of overload was partly one of age.** Batches kept 97, 48 and 77%. I blamed the disk, but with the data in memory they kept 75, 87 and 85. The overload comes second, on a log that is already
16 to 25 million entries long, with more of the index to merge and to ask. So I ran the controls.

| Full batches, three runs each | On disk | In memory |
|---|---|---|
| Overload, after the best rate (`twice`) | 97, 48, 77% | 75, 87, 85% |
| The best rate's own load again, after it | 90, 84, 89% | |
| Overload, on a new cluster | 100, 96, 100%; and as `twice-afresh`, 96, 95, 107% | 92, 90, 93% |

So overload itself costs little on disk, and up to a tenth where the processors are the limit. Both benchmarks are kept. The 48% is not explained by age. The small bank was slow afterwards too,
which fits one of [the disk's slow spells](peak-latency.md#what-bounds-it), but that run was not traced.

**What pacing huge batches would buy.** Unpaced they cost a small bank 4.0, 4.5 and 4.4 times its usual p99. One run at each pace, with `floods --only batches --batch-rate`:

| Batches of 10,000 a second | 1 | 2 | 9.5 | 74 to 83 |
|---|---|---|---|---|
| A small bank's p99, as a multiple of its usual 4 to 6 ms | 1.2 | 1.6 | 2.9 | 4.0 to 4.5 |

The aim can be met, then, by holding all batching banks together to a few tens of thousands of transfers a second whenever anyone sends singles, which is always. We would rather that a small bank waited 20 ms.
Nor can a small request go in the middle of a large one, since the contract puts a request's items at consecutive positions. A large request could be copied and stored before it is ordered, so that only applying it
stood in the way. That is a new format and a new kind of repair, and was not built.
