# The timeline of a payment, and why its wait was not halved

**The problem.** At the peak a payment waits 10 ms, and 1.9 ms with the reference server. The goal is twice the reference.

**The goal is missed, and nothing on this page is in the product.** No variant gained more than 13% by itself. With no disk at all the wait is still 6.3 ms.
[The results](results/2027-01-08-timeline.md) have every run. [The patch](timeline-of-a-payment.patch) has the probes, the switches and the model, and applies to 26cd87b8.

## The timeline

One request in 64 was stamped at every stage, from when it was due at the client to its answer there. The disk's rows are those of the fourth replica to ack or to record.
Figures are means in µs, without the slowest 5% of requests, from one run each at 150,000 a second. This probe mistimed a few retries, so the second and third rows are the least exact.

| Stage | Today | Data in memory | The same, with threads pinned and the driver never asleep |
|---|--:|--:|--:|
| Until a client thread has read it | 621 | 496 | 504 |
| To the driver | 163 | 148 | 77 |
| Until it is forwarded | 73 | 77 | 95 |
| To the primary | 259 | 306 | 204 |
| Holds and posts wait for clocks, averaged over all requests | 630 | 656 | 540 |
| **Waiting for the seal** | 1,485 | 540 | 493 |
| To the backup | 432 | 427 | 238 |
| **Waiting for its disk** | 785 | 178 | 84 |
| **The append** | 1,225 | 342 | 255 |
| **The superblock** | 1,066 | 282 | 198 |
| The ack, to the primary | 374 | 404 | 270 |
| The request to record | 257 | 282 | 171 |
| **Waiting for the disk** | 538 | 68 | 40 |
| **The record** | 1,048 | 283 | 195 |
| Its report, to the primary | 337 | 378 | 246 |
| Applying | 884 | 614 | 491 |
| The answer, to the frontend | 561 | 327 | 305 |
| To the stream's task | 302 | 244 | 203 |
| To the client | 407 | 270 | 284 |
| The client's p50 | 11,380 | 6,330 | 4,900 |

The reference server was not probed. By the device's counters it makes about 1,120 rounds a second, of two writes of 0.45 ms. Half a round's wait and one round are 1.35 ms of its 1.94.

**The disk is over half.** A payment waits for two and a half cycles of 2.5 ms. Of a write's 1,050 µs, 90 is the way to the writer's thread, 60 is checking names and submitting,
335 is the extents, 465 the flush, and 100 the way back. The device takes about 27,000 requests a second from either server, and is flushing for 60% of the time.
That would explain why a writer that never sleeps gained nothing: it only queues sooner.

About 4,000 of those requests are not ours. The file system has no journal, and 18 files whose times change 250 times a second would make 4,500 writes of inodes.
So about half of the flushes probably wait for one more write. That was inferred from the counts, and not traced.

**The rest has no large term.** The profile of every socket thread is flat, and no function of ours is above about 2% of it. A turn of the primary's driver takes 100 µs, and it makes 5,400 a second.

## What was tried

The change in p50 is against the unchanged variant of the same run. In the first round, changes under 5% are noise. The *busy* host took seven cores, and tripled the wait.

| Variant, by itself | 150,000 a second | The same, busy host | 60,000 | Why it is not in the product |
|---|--:|--:|--:|---|
| The driver never sleeps | −13% | | | 25% more processor time, and a p99 of 25 ms against 15 |
| It polls for 100 µs first | −3% | | | 18% more processor time |
| Fixed cores for the driver, the writer, the client threads and apply | −10% | −10% | | It must know what else runs on the machine. On the busy host p99 was 156 ms against 65 |
| Each of those keeps its core until it has to wait for it | | −11% | −6% | On the busy host p99 was 76 to 102 ms against 65. It was never timed on separate machines |
| The primary applies a batch at four acks, and answers at four records | | −6% | −4% | See below |
| Clocks are asked of two peers every 400 µs, and not of five every 1.5 ms | | 0% | −2% | No gain |
| No wait for clocks (unsafe) | +1% | 0% | | |
| Client threads poll at once, or every 300 or 1,200 µs | +3%, +3%, +5% | | | No gain |
| The writer polls for work, or for completions | +4%, +7% | | | No gain |
| A record waits for a queued append | +1% | | | No gain |
| The same, and batches are sealed twice in an append's time | | 0% | +3% | It helps [only on slow disks](bugs/A170.md) |
| The next batch is sealed at four acks, at the primary's record, or at the commit | +6%, +1%, +8% | | | Nothing queues for the disk, but the seal waits as much longer |
| Backups count acks in one site too | −2% | | | No gain |
| The stamp shares the other file's flush (safe only on ext4) | −1% | | | No gain |

Huge pages for the heap gave 10.4 ms in a run of their own, which is no gain.
Early apply, the quicker clocks, the waiting record and kept cores together gave −10% at 60,000 a second, and −22% on the busy host.
With fixed cores, a driver that never sleeps and four shortcuts on the disk, three of them unsafe, the busy host gave −31%.

I expected the hand-offs to the writer to be the cost, and then the queueing between the three writes. Removing either moved the wait to another row.

**Applying early** needs no rollback in the usual case, since a batch with four acks is committed. The job can run while the records are written, if its result, and that of every job
that reads the ledger meanwhile, is held until the commit. But reads at the primary then wait for a cycle of the disk. A view with wrong disks may also drop an unrecorded batch, and the state machine must then be reloaded.
That is too much new risk for 0.3 to 0.9 ms. The switch holds only the job's own result, so it is unsafe, and it was not modelled.

**Allocating ahead of large appends** moved nine tenths of those that missed the ring onto it, at 700,000 entries a second of `target`. An append then took 2.5 ms against 2.2.

## Between sites

`mixed` has a p50 of 31.5 ms, and 22.5 without the wait for clocks. In a later run 43% of its transfers entered at the primary's site, and waited 12 to 13 ms for
[a third clock](readings-with-requests.md#what-any-rule-must-pay). The others took 30 to 35 ms in all, with three crossings of about 6 ms. So the goal of 22 ms is at about the figure for no gate at all.

## What could reach the goal

Three writes in a row take 3.3 ms on this device, and the goal for the whole wait is 3.9. [No records at all](commit-path.md) gave −25%.
So it needs both fewer extents, which [A16](bugs/A16.md) and [A22](bugs/A22.md) rely on, and a path with far fewer threads. Six replicas with a device each were not timed, and should be next.

## A loss that was the probe's

One run ended in `DATA_LOSS`. The switch `slots`, which drops a superblock's last extents, took any write of three extents for a superblock. An append that crosses into the next file has three too.
With `slots=1` the second file's first block was zeros on all six disks, and the loss came back. Without it the block was whole, and the other disk switches held every promise. The patch still has that fault.
