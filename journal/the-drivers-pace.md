# The driver's pace: polling within a site, and pausing between sites

**The problems.** With its data in memory, `peak` had a p50 of 6.8 ms and a worst p99 of 13. The first version, 09d6704b, had a p50 of 4.5, and the goals are 4.5 and 10.
In production an entry took 14.8 µs of processor time against a goal of 9.2, and the drivers were nearly as busy at 200,000 entries a second as at a million.

**The results.** A smaller copy of `peak` waits a fifth to a third less. Scaled to the full size, that is a p50 of 4.6 to 5.3 ms, so **the goal is probably just missed.** On a real disk the gain is 1 to 7%.
In production the changes save 0.3 to 0.5 cores of the four replicas, for about 1 ms more wait. That is 3% of an entry's time at a million a second, so **that goal is far off.**
[Where the time goes](where-the-time-goes.md) has the runs at full size.

## How it was measured

All figures here are quick profiles, from 10 or 20 cores of a busy Intel machine. Except for the profiles, the builds had no link-time optimization, which makes a turn of the driver slower.
All replicas changed variant together every 250 ms, and a copy of the audit sorted its waits by variant. Each variant had 2 to 5 s in all, so p50s differ by up to 0.3 ms by chance, and one stall decides a p99.
One request in 16 was stamped at each stage. Every run passed the audit's checks, without its scrub.

## Why the first version was faster

This is from reading 09d6704b, which was not run again. Four things have been put on a payment's path since then. Their costs are from the timeline below.

| Added | For | Cost in memory, ms |
|---|---|--:|
| [Recording the commit](commit-path.md): a third durable write, and a second round of messages | Safety | 1.3 |
| [Reading the clocks](readings-with-requests.md) before a hold or a post is sealed | Safety | 0.95 on average, and twice that for a hold |
| io_uring, which the kernel can only pass on to a further thread for a file in memory | Real disks | 0.55 |
| [Client threads that read their sockets every 0.7 ms](wake-ups.md) | Processor time | About 0.3, not stamped |

Those come to more than the 2.3 ms that were lost, so the rest of the path had become quicker. **The watermark is not on the path.** It is raised in memory before an answer, and written afterwards on another thread.

## The timeline

These are means in µs without the slowest 5%, at 100,000 single transfers a second on 20 cores. The disk's rows are those of the fourth replica. **This run did without io_uring,** which adds about 100 µs to each of the three writes, and more in queues.

| Stage | Before | Near clocks and polling | Those, and spaced batches |
|---|--:|--:|--:|
| From the client thread to the driver | 218 | 166 | 123 |
| Until it is forwarded | 100 | 89 | 74 |
| To the primary | 418 | 316 | 195 |
| Clocks, averaged over all requests | 954 | 613 | 415 |
| Waiting for the seal | 530 | 485 | 758 |
| To the backup | 526 | 441 | 370 |
| The append | 355 | 261 | 235 |
| The superblock | 295 | 223 | 198 |
| The ack, to the primary | 585 | 440 | 245 |
| The request to record, and the record | 654 | 478 | 322 |
| Its report, to the primary | 643 | 548 | 329 |
| Applying | 932 | 774 | 631 |
| The answer, to the frontend's client thread | 383 | 289 | 246 |
| **The client's p50; p99, ms** | **7.49; 18.2** | **6.01; 14.7** | **5.05; 9.9** |
| Cores of all six replicas | 11.4 | 12.2 | 11.6 |
| The primary's median turn | 216 | 124 | 41 |

A write itself took 28 µs. **Nearly all the wait was for threads to wake, and for the primary's driver,** which a payment passes six times.

## What each change gains

| Change | By itself | Costs |
|---|---|---|
| **Within a site, the driver polls for 200 µs before it sleeps** | p50 5.76 to 4.61 ms at 80,000 a second; 6.85 to 5.44 at 25,000 on ten crowded cores | Up to 0.2 of a core for each replica, from 20,000 entries a second |
| **Batches are a linger apart while the primary's driver works over 70% of the time** | 6.01 to 5.05; 5.89 to 4.99. It also saves 2 to 5% of the processor time | The seal comes 0.3 ms later |
| **Two near clocks are asked every 0.5 ms,** and all five only for a request that has waited 1.5 ms | 5.76 to 5.57; 7.04 to 6.85; 6.66 to 6.01 | If one of the two is silent or wrong, a hold waits up to 1.5 ms for the others to be asked, and not 0.75 on average |
| **Between sites, the driver takes messages and calls once in 0.7 ms** | The primary's driver from 67% of a core to 55%, and a backup's from 49% to 41%, at 300,000 entries a second. Turns are halved | 0.6 to 2.1 ms of 52, in three runs |
| **Between sites, client threads read their sockets every 1.4 ms,** from 1,250 calls a second | 5.84 cores to 5.55, in one run, which is within the noise of background work. [An earlier trial](the-primarys-driver.md#other-work-on-processor-time) gave 4 to 9% of those threads | About 0.35 ms, worked out |
| The members' claims are weighed only if one disagrees, and the hold gate combines clocks only after a new reading | They had 4% of a backup's driver and 3% of the primary's. Not timed apart | |

A polling driver offers its core to other threads in every round. Without that, polling on ten crowded cores gave 6.66 ms and a p99 of 23, against 5.44 and 12. That may be why [earlier trials](the-commit-thread.md#sleeping-and-changing-cores) had a longer tail.
My first rule stopped the polling once other threads had taken a quarter of the time spent in it. That switched it off on those ten cores, where it still paid. It now stops when they take a third of all time.

Spaced turns had been [found before](the-primarys-driver.md), and left out because they cost `peak` as much as production. The round trip to a majority tells the two apart. Results of writes and of applying end a pause, so that it does not lower the highest rate.

## What they cost elsewhere

The cells have the old behaviour and then the new, from one run on ten cores. The first two rows and the last used io_uring.

| Load | p50, ms | p99 | Cores |
|---|---|---|---|
| `peak` at 25,000 a second, in memory | 6.33; 4.93 | 19.7; 11.8 | 6.7; 6.9 |
| The same on a real disk that builds shared, twice | 11.9; 11.8, and 12.4; 11.5 | 26; 58, and 43; 44 | 6.0; 6.2, and 5.9; 6.5 |
| At 5,000 a second | 4.35; 4.22 | 7.5; 7.6 | 5.3; 5.1 |
| At 300 a second | 2.59; 2.62 | 5.0; 4.6 | 2.1; 1.9 |
| Unary calls, at 8,000 a second | 4.35; 4.22 | 7.7; 7.2 | 5.1; 4.9 |
| `mixed` at 60,000 a second, twice | 29.2; 27.7, and 26.1; 25.9 | 38; 59, and 44; 33 | 6.1; 5.9, and 5.7; 5.2 |
| `bulk`, which carried 1.13 and 1.20 million a second | 98; 99 | 176; 197 | 9.3; 9.4 |
| One JSON caller, beside 25,000 a second | 4.32; 3.49 | 7.5; 6.4 | |

Polling under a processor quota was not tried. No other thread would displace the driver there, so it would spend some of the quota.

## What did not work

| Idea | Result |
|---|---|
| No io_uring for files in memory (cd92b511) | p50 6.33 to 5.76. **Taken out again:** nobody keeps a ledger in memory, so it sped up only the benchmarks, and made them skip the path that users run |
| The writer polls for the superblock after an append | 5.05 and 5.05 |
| Inline jobs wait until a backup has acked; no inline jobs; the primary always applies inline | Within the noise |
| Forwards half as often | 5.89 to 5.76 in one site. Between sites, 2% of a core for each driver, and 0.3 ms more for a forwarded request |
| No `RecordWithAck` | 5.57 to 5.70 |
| Batches 1.1 ms apart; 2 ms apart | 5.57 against 4.99 at 1.5 ms; 5.18 against 5.05 |
| Client threads read their sockets every 0.35 ms | 5.05 to 5.18, for 0.4 more cores |
| Between sites: pauses of 1 ms, and not 0.5 | 0.3 cores less, for 1.3 ms more. The target's p99 has little to spare |
| Between sites: no result ends a pause but a write's; clocks asked half as often | Up to 2% of a core for each driver |

**I expected a large fixed cost in the core's poll.** It was 24 to 28% of a backup's driver, with no part above 4% that did nothing. The driver's time hardly falls with the rate because its inputs do not:
there are 220 batches a second in production, each with about 36 messages, and 3,400 messages about clocks and 2,100 forwards, at any rate above about 100,000 entries.

## What stands in the way

**`peak`.** Of the 4.1 ms inside the replicas, 1.3 are the two rounds of messages and 0.75 the writes' hand-overs. The seal and the clocks take 1.2, and applying 0.6.

| Idea | Gain, estimated | Price |
|---|---|---|
| The writer goes from an append to its superblock without the driver | 0.2 ms | The superblock is planned before the append has succeeded, so the simulator needs a new kind of write. A slow disk could no longer record with its ack |
| [Applying at four acks](timeline-of-a-payment.md) | 0.5 ms | Rolling back |
| The last round of clocks is timed for the seal | 0.1 ms | |

**Processor time.** At 400,000 entries a second, a replica's threads now wake about 8,000 times a second. Client threads make 3,500 of those, the driver 1,900, and the pools and writers that a batch passes through 1,900.
So joining those threads could save at most a quarter of the wake-ups. Client threads spend a third of their time in TLS and the kernel's sockets, and a fifth in our own encoding and decoding.
A third of the drivers' time is sockets too. Fewer messages would need batches that are further apart, and those would also take longer at every step.
