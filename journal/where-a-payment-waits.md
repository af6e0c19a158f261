# Where a payment's five milliseconds go

**The problem.** After the new [write path](write-path.md) and [fewer wake-ups](wake-ups.md), a payment at the peak still waited
2.3 to 3.4 times as long as with the reference server, depending on the machine. The target is 1.75.

A temporary probe stamped one request in 64 at each stage. Figures are from a quiet 32-core virtual machine with six replicas on one disk,
a million accounts and 150,000 single transfers a second. Its speed drifted by a tenth between runs. So most variants ran *in turns*:
all replicas switched between them every 150 ms. Even so, differences under 0.2 ms mean little.

## The profile

| Stage | Median, ms | p99 |
|---|---|---|
| From the client's socket to the primary | 0.34 | |
| Waiting for the next batch | 0.83 | 2.5 |
| To a backup | 0.31 | 1.3 |
| Waiting for its disk | 0.28 | 2.5 |
| **Appending to the log** | **0.67** | 2.4 |
| **Writing the superblock** | **0.72** | 2.1 |
| The fourth ack | 0.20 | 0.9 |
| Applying | 0.52 | 1.7 |
| Back to the client's socket | 0.51 | |
| All, inside the replicas | 5.1 | 9.4 |

The two writes are the largest part, and they also set the wait for the next batch. The disk is the limit: it makes 7,300 flushes
a second, one at a time, at 0.1 ms each. The reference server also makes 7,300, in shorter rounds, with one copy of its superblock.

Client threads take 47% of the processor time, half of it in the kernel, and the loop takes 34%. No function of ours is above 1.5%.

## Attempts on the disk's part, which all lost

| | Result |
|---|---|
| The next log file filled with zeros in the background, without a name until it is durable (762a3b8, removed in 5949f4c) | p50 5.31 ms against 5.25, one run each. An append's p99 stayed at 2.3 to 2.5 ms. A short run stored 171 bytes a transfer against 118 |
| One flush for both copies of the superblock, in place of two synchronous writes | 0.35 ms **slower** on the ring, and 0.55 on the thread (in turns, on a busier machine). The kernel already merges flushes, and a separate one costs a wake-up |
| Sealing only when the primary's superblock is written, however long that takes | 0.13 ms slower in one run, and as much faster in another |

## Gathering writes once

A write was held twice on its way in. A client thread looked at its sockets every 250 µs, and the loop forwarded every 500 µs, with
a timer that woke it whether or not anything had come. Then the write waited for a batch, which is sealed every 1.4 ms.

Now it is gathered only at the client thread, for 700 µs, which is where a wake-up costs most. The loop forwards at once, unless it has
done so in the last 250 µs.

| In turns: the gap at the sockets, and at the loop | p50 inside, ms | Cores, all six |
|---|---|---|
| 250 and 500 µs, as before | 4.47 | 10.4 |
| 500 and 250 | 4.17 | 10.2 |
| 500 and none | 4.05 | 10.3 |
| 750 and none | 4.00 | 9.4 |
| *Another run:* as before | 5.47 | 11.1 |
| **700 and 250** | 5.28 | 10.6 |
| 700 and none | 4.74 | 10.0 |

The probe does not see the wait in the socket, which the longer gap adds to by up to 0.2 ms. So the gain is mostly in processor time.
No gap at all would let light traffic send the primary a message for each request. The chosen row still had the needless timer,
which was then removed too. [As a client sees it](results/2027-01-02-latency.md), processor time fell by 4% and the wait did not change.

## Not kept

| | |
|---|---|
| Never applying on the loop | 0.25 ms quicker, for 2 to 4% more processor |
| One client thread | 12% less processor and no quicker. It is 69% busy, so it could not take over from a lost site |
| Reno in place of BBR on all sockets | No difference |
| [Another allocator](allocator.md) | No difference at the peak |

What is left is the price of the design: two copies of the superblock, a ledger that applies a batch before it answers, and a thread
between the sockets and the core. Applying before the commit would save about 0.5 ms, but needs a state machine that can roll back.
