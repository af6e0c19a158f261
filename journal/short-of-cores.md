# A window for machines that are short of cores

**The problem.** With [the chores paced](pacing-the-chores.md), `target` had a p99 of about 76 ms on a quiet host. When the host took four to seven of the 32 cores, it had 5 to 24 s,
although the replicas used only 11 to 15 cores. So something other than processor time was the limit.

A probe of two such runs showed applying busy 58% of the time, and nothing else saturated. But each write took four times as long, and so did each hand-over between threads. A batch took 110 ms
from sealing to applying. The replication window's span was three round trips, four flushes and 30 ms, which came to about the same. So the window could not grow, and shrank at every stall, while requests piled up in front of it.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| More flushes in the span. In quiet and busy runs alike, a batch took a round trip and about 13 of the primary's superblock writes | On slow disks [that costs small banks too much](one-window.md#what-each-change-gave) |
| Six round trips | Every overload between sites would wait 60 ms longer, and one site would gain nothing |
| Probing with a larger window, and keeping it if the rate rises | The right answer in principle. A host's theft changes faster than a probe could measure it |
| **Ten times the heartbeats' lateness** | Chosen. Heartbeats use no disk and have their own connection, so their delay beyond the lowest round trip measures the machines and not our queue |

A router's buffer does delay heartbeats, so lateness counts only up to 12 ms. On a narrow line, or under an overload that leaves no core free, a small payment can therefore wait up to 120 ms longer than before.
That cost is calculated, and was not measured. One bank's share of the window is unchanged.

## What it gave

Quick profiles of `target` with 9 s at the peak, on 22 cores, one run each and without the audit's checks. To imitate a busy host, each replica was stopped for a fifth of the time, in spells of up to 16 ms.

| | p50, ms | p90 | p99 | Transfers left waiting at a median batch |
|---|--:|--:|--:|--:|
| Without | 153 | 389 | 861 | 34,400 |
| With | 122 | 167 | 204 | 400 |

**That moves the cliff, and does not remove it.** Stopped for a quarter of the time, beside heavier builds, the replicas carried only 500,000 to 700,000 a second, and p99 passed 7 s.
Past the cliff, clients send requests again, and an entry cost 21 µs on the four replicas instead of 17. No window can meet 100 ms on such a host.

## The longest write

With the wider window, another busy run showed the next limit. An append took 8 ms and a superblock 5, yet a batch waited 133 ms to be flushed. A write stopped at 256 blocks, and there were
56 writes a second, which is just what a million entries need. Small batches now fill a write up to 767 blocks. Startup already allowed for that size, as 255 blocks and the largest batch.

**The gain is calculated, not measured.** It should triple what a slow disk can carry. The one pair of quick profiles was past the cliff on both sides, with a p99 of 7.1 s before and 7.9 after, and other changes between them.

Batches of 80 blocks or more still end a write at 256, and never join smaller ones. A backlog of entries with long references makes such batches, so it may still be limited there.

## Processor time

At a million a second an entry costs each replica about 3.6 µs (a quick profile):

| Threads | ns | The largest part |
|---|--:|---|
| Background | 870 | Receipts, 350, of which SHA-256 is 180. Checkpoints, about 170 |
| Clients | 730 | The kernel, 270 |
| The loop | 570 | The kernel, 210 |
| Apply | 520 | Cache misses. Claiming IDs is 36 |
| Resolve | 480 | Cache misses |
| Links, the writer and reads | 560 | The kernel, 330 |

**Wrong guess: that branches were a useful part of that.** A bucket's eight tags were compared one by one, a slab's index checked two bounds, and balances were encoded a byte at a time.
All three are now branchless. In the state machine's own benchmark, applying gained 0 to 4% against sealing as a control, which is within that benchmark's noise.

**Claiming IDs stays on the applying thread.** It is 7% of that thread on this mix, and 14% in full batches. The thread is 58% busy at the target, and a batch's median wait for it is 3 ms of 59.

**The hold gate was left alone.** A request from the primary's site waits a round trip for clocks and one for its commit. One from the other site spends half a round trip on its way, and one and a half on its commit.
So both take 40 ms, and removing the first wait would not move the p99.

## Memory

The record of changes for checkpoints takes 80 bytes a transfer, or 80 MB for a segment of full batches. Two were kept: one in use, and a spare. They now share a pool of chunks, so the second needs only what is applied while the first is packed.
**No gain has been shown.** One replica in full batches peaked at 781 MiB before and 793 after, in quick profiles at 1.5 and 2.7 million a second. Flushes that take longer also keep a segment in memory longer.
