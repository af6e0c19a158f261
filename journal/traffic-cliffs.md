# Cliffs that were left in flow control

[The first measurements](results/2027-01-02-latency.md) of the new [flow control](flow-control.md) left several misses. Real-process
figures here are from a 32-core machine at a load average of 25 to 55, so only large differences mean anything. Virtual times have no noise.

## Unary calls on few connections

**The problem.** One random workload fell 14 s behind at 30,000 unary calls a second on three connections, with no thread saturated and nothing refused.

A connection could have 1,024 open calls, or 256 for a bank. gRPC clients queue the rest themselves, where no metric of ours sees them. So a connection's
rate was capped at that limit divided by the latency. One client that offered 20,000 calls a second, with sites 40 ms apart, got 10,800.

| The workload's last phase, with few reads, in turns | Worst second's p99 | The load generator's own lateness, p99 |
|---|---|---|
| 1,024 calls on a connection | 5,702 and 5,767 ms | 459 and 182 ms |
| **16,384** | 52 and 1,360 ms | 2 and 655 ms |

The operator now has 16,384. A bank's connection may have 2,016 of the bank's 2,048 calls, which adds nothing to what the bank may hold. The price is that a
bank with two connections and a backlog of more than 2,048 calls is refused, with a reason, where its client used to queue them. A higher limit for the whole bank
would not fit in its memory quota.

| Other shapes | |
|---|---|
| 3,000 connections, 21,000 calls a second | Kept up |
| One connection, 21,000 calls a second | Fell 1 s behind in both runs, with the generator itself 130 and 350 ms late. Its one thread was 55% busy, at about 30 µs a call, with a flat profile. Not measured on a quiet machine |
| JSON over HTTP/2 with TLS, 1,500 callers | 22,000 calls a second, at 52 µs each on the replica that was called |
| JSON over HTTP/1 with TLS, 60 connections | 12,800 calls a second |

## Small requests behind large ones

`make flow-control` failed 5 runs of 200. A small request waited in three places that it need not have:

1. **In a shared write.** A large batch did not join a short write, but it did join a write that began with another large batch. The small batches between
   the two then waited for both.
2. **Outside a window that was full of small requests.** The reserve for small requests did not help a modest bank when a greedy bank's requests were small too.
3. **In front of a slow disk.** The window allows 30 ms for stages that run in parallel. When the disk is the bottleneck, all of that becomes its queue.

| The small banks' p99, as a share of its limit (spans four times as long as usual) | Flood, seed 1 | Flood, 15 | Overload, 1 | Overload, 15 |
|---|---|---|---|---|
| Before | 0.90 | 0.84 | 0.95 | 0.99 |
| With the first two mended | 0.81 | 0.84 | 0.84 | 0.82 |
| And half as many partly filled batches while the window is full | 0.79 | 0.77 | 0.91 | 0.78 |
| **And large requests wait for the primary's disk** | 0.79 | 0.77 | 0.81 | 0.76 |

The floods kept 0.92 and 0.91 of their rate, against 0.81 and 0.83 before. A backlog of 10,000 transfers at the disk, in place of 12,000, allows only one full
request at a time. That halved the wait in three floods of four, but they kept only 0.75 to 0.79 of their rate, which is too near the limit of 0.7.

One run of 200 then failed, on the time to drain a backlog, and its cause was elsewhere. After a cold start, a replica waits for its own replay before it
campaigns, unless it has made no progress for a second. The log was checked in one job of up to 16 MiB, so the *slowest* replica seemed stuck, and led first.
The check now has steps of 2 MiB.

All 200 usual runs then passed. Of 176 runs with fresh seeds, **two failed**: overloads on very slow disks (seeds 2018 and 2024) kept just under 0.90 and 0.84 of
their best rate, where 0.9 is required. Over spans four times as long, those scenarios keep 0.98 and 0.91, against 1.01 and 0.94 before. So these changes cost
about 3% of the throughput there, and the rest is that the test measures the best rate over only a dozen requests. Undoing any one change did not clearly win the 3%
back. No limit or span was changed, and which runs fail still varies from one build to the next.

## The flood on real replicas

A probe followed full requests at about 650,000 transfers a second. The medians were 6.7 ms from sealing to a backup, 17 ms to the commit and 28 ms until applied.
A small payment took 21 ms at the primary and 27 ms at a backup: about two full requests' time, as the window intends. So the wait is the pipeline, and no queue.

The worst second is something else. In the one stall that I traced, 4.5 s after the start, writes of even one block took 30 to 80 ms on several replicas at
once, while the primary went on sealing. The replicas share one disk, and that disk had stalled.

| Not kept; two runs of 3 s each | The flood, thousands a second | Small payments' p50, ms |
|---|---|---|
| Two requests in flight | 960, 1,200 | 20, 15 |
| The second waits for the first to commit | 830, 700 | 14, 16 |
| That, and sent straight to all five backups | 1,000, 840 | 10, 14 |

The last row is promising, but the flood already loses 15% beside a small bank, and this would take it to about the limit of 70%. Three more runs, in which
the wait for the commit was limited to 12 ms, were lost in the noise. The choice needs a quiet machine.

## The relay between sites

In the simulator, at the peak in mixed sizes, a batch now and then reaches the 64 KiB from which it is relayed. Between sites that extra hop is 5 ms or more, and
every later batch waits for it. Batches now go straight to distant backups while less than 320 KiB is uncommitted.

| p99 through the two replicas that are 10 ms from the primary, ms | Relayed | Direct |
|---|---|---|
| Disks of 0.3 ms, links of 125 MB/s | 26.8, 24.4 | 18.5, 18.6 |
| Disks of 0.6 ms, links of 1 GB/s | 30.9, 30.3 | 26.1, 25.5 |

The other replicas' p99 changed by less than 1 ms. These figures are from a prototype of the rule, and it has not been measured on separate machines.

## What I could not explain or improve

- **A failover that paused for 334 ms.** In 400 simulated failovers under load, some with a second replica stalled for up to 40 ms, the longest pause was 85 ms.
  A real run with the same five faults, at 20,000 a second, had 98 ms and no needless view change. I suspect the shared disk, without proof.
- **Full batches.** A third of the processor time is on the apply thread, and half of that is `Ledger::apply` itself. I found nothing to remove.
