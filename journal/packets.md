# Too many packets

**The problem.** On six machines at 150,000 single transfers a second, p99 was over a second with no fault in three clusters of eight, and after
the loss of a site some payments waited one or two. The set-up and the final runs are in [docs/performance-six-machines.md](results/2027-01-01-six-machines.md).
All figures here are from such machines, with sites 10 ms apart, in runs of 10 to 25 s. Their hosts were shared, and the same code's p99 varied by a factor of two.

## How we knew

We had five suspects: the benchmark's threads, the client's retries, the doors' admission, threads' priorities, and a primary that is also a door.
So we took each thread's time running and waiting, each interface's and TCP's counters, and waits by client and by door.

- Every replica's machine had more than a core idle. The waits were the same at every door, for large banks and small, and on each of the benchmark's threads.
- The *load's* machine dropped 115,000 outgoing packets in 19 s, and had 5,200 retransmission timeouts. Its network is a tunnel whose one thread was 95% busy. No replica dropped any.
- With two threads, the benchmark was so busy that it wrote less often. Nothing was dropped, and p99 fell from 1,475 ms to 105.
- An independent load in Go met the same: 25,000 drops, and a p99 of 389 ms.
- Later, the old code with its load shared between two machines dropped nothing, and had a p99 of 44 to 51 ms.

So the limit was the test's, with 900 banks behind one interface. But the client made a cliff of it. It wrote once for each payment however slow the answers, and a small
bank's lost packet is sent again only after 200 ms, by when the bank has moved, dialled and sent everything again.

**Wrong guesses:** that the replicas lacked processors, as the documents said (eight cores each were no better than four), and that the moves were the cause. They were a symptom.

## Fewer packets

This gap has since been [removed](wake-ups.md#tuning-for-one-machine), and so has the limit on segments between replicas.

While answers are due, a stream now keeps a gap between its writes (`client/src/cadence.rs`). With *t* the time that an answer takes:

| Gap | Thousand packets a second | p99 at 150,000, ms | At 220,000: p99, and drops |
|---|---|---|---|
| None | about 130 offered | 1,475, and seconds in others | |
| *t*/8 − 1 ms | 88 to 92 | 46, 55, 80 (drops) | 122; 3,145 |
| *t*/4 − 1 ms | 71 | 52 | 76; 0 |
| *t*/16, and half of *t*'s excess over its least, − 1 ms | 78 to 82 | 46, 46, 51 | 453; 0 |
| (*t* − 16 ms)/2, a slower hour | 64 to 75 | 54, 70 | 102; 0 |
| **(*t* − 12 ms)/4,** that same hour | 71 to 80 | 68, 69 | 93; 0 |

Any of the last four removes the cliff, and the noise hides the rest. The one chosen does nothing where answers are quick, keeps no history, and adds less than a quarter to a distant
bank's wait. The others were temporary switches, and were not committed. Nagle's algorithm was not tried: with delayed acknowledgments it would hold a payment for the whole of the one before.

**No gain could be seen** from CUBIC in place of BBR between replicas (p99 48, 52, 56, against 46, 55, 80), from a linger of 3 ms (44, 55, 73, 136), or from six threads of load on eight cores (91, 116).

## After the loss of a site

| | Longest wait, ms | Moves |
|---|---|---|
| With the gap, and the first two changes below | 733, 836 | 1,224, 1,264 |
| And the third | 403, 412, 418, 459, 541, 565, 569; 762 and 778 in longer runs | 324 to 565 |
| And the fourth | 416, 420, 422, 438, 483, 680 | 362 to 517 |

1. **The next replica may be dead too,** and took a second, longer patience. Now if it has not greeted the client in 50 ms, the one after is greeted beside it.
   The benchmark also sent all of a dead site's clients to one replica, which real clients do not do.
2. **The window doubled** from 32 in each round trip, while the largest bank had 6,000 payments waiting. Now it grows eightfold, unless the failure was overload.
3. **Everyone moved.** Across sites the answers stop for about 250 ms, which is more than a client's patience. So the 600 clients of healthy replicas left too, some for the dead site.
   Now a client asks for its replica's status halfway through its patience, and waits 400 ms longer if it gets one. The price is that a replica which is up, and neither serves nor refuses, is left that much later.
4. **A new connection stalled for 200 ms** with a backlog, in about a third of the runs. We suspected BBR, but it happened with CUBIC too. `ss` showed nothing in flight, 250 KB unsent, a window of 50,176
   bytes and segments of 54,272: the sender was waiting for room for a whole one. Replicas now ask for segments of at most 16 KiB, and it did not recur in six traced runs. That changes nothing where packets are of an ordinary size.
   Full batches ran at 1.66 and 1.64 million a second with it, and 1.62 and 1.83 without.

**A doubt about the fourth.** With the load on two machines, the new code had a second or two with a p99 of 110 to 160 ms in each of five runs, and the old code in neither of two. The limit applies to links between replicas
too, and every ten seconds BBR allows a connection only four segments in a round trip, which at 16 KiB is less than a backup is sent. 0d2f57a spared those links, but the hosts were by then too busy to show a difference,
and it was taken back. The replica had changed in other ways too. If this is the cause, BBR would do worse with ordinary packets, which has not been tried.

**A false alarm.** Two runs reported thousands of acknowledged transfers missing. Our script had formatted the replicas for the next run while the benchmark was still looking them up, as the logs' times showed.
That series was run again with more time between runs, and is given beside the other.

## The benchmark's own part

At 150,000 a second its four threads were 55 to 90% busy, mostly in the kernel, and "own delay" does not count an answer that waits to be read. It now says how busy they were, and uses up to eight where there are cores for them.
That is our best guess for why its p99 on one large machine was several times an independent load's, and it was not tested there.
