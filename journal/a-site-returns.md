# A site that returns slows nobody

**The problem.** On separate machines, at a million entries a second, the primary's site came back after a silent cut of 20 s. The p99 climbed to 4 to 7 s, 115,366 transfers went unanswered, and the site applied nothing for 37 s.
The goal was to shed nothing, to stay within 1.5 times the usual p99, and to serve within 40 s.

## The limit

These are counted, for a log of 55 MB a second and links of 140. Each returning replica lacks 1.1 GB, and must take it at 1.5 times the log's speed to be level in 40 s. The budget's floor is 102 MB a second.
The three serving backups sent 50 to 80 each, so they have about 220 to spare between them, and all of them are in every commit. Two replicas that each pull 102, with a fifth more for overlap, need 245.
So the site must fetch the log once: 34 MB a second from each backup.

The primary's rise from 116 to 141 MB a second is not catch-up. It is the packed live copy for the third site, and stays once that site is level.

## The trace

It was reproduced with `benchmarks/production/run.py --silent --link-mb M --primary-fails-at N --site-returns-at N+10`, on ten or twenty cores of a shared machine, with the link scaled to the rate.
A patched script printed each replica's bytes sent in each second, from `tc -s class`. Every 40 ms it also printed each link's backlog and, if that was long, the sockets that had the most unsent.

| Cause | What showed it |
|---|---|
| [S770](bugs/S770.md). The site took itself for needed, and skipped ahead | `SkippedAhead` came 0.5 ms after the first heartbeat, before its links to all the backups were up |
| [S771](bugs/S771.md). Both replicas fetched everything, in bursts, and at first with no pace | All four serving links were full for five seconds, and the primary was replaced |
| [S772](bugs/S772.md). A returning replica took the archive's turn, and three others stood in for it at once | With the first two fixed, single seconds still had a p99 of 460 to 730 ms. The backlogs were on sockets to the store, on several replicas together |
| [S773](bugs/S773.md). A state transfer had a floor above the links' speed | A longer absence |

## What each change gains by itself

The simulator has 20 MB a second of log, links of 80, sites 20 ms apart and a cut of 3 s. The p99 before the return is 34 ms. Each row has one change switched off.

| Without | p99 meanwhile, ms | Blocks that the serving sites sent, for each that a replica needed |
|---|--:|--:|
| Nothing | 41 | 1.19 |
| A pace from the first heartbeat | 318 | 2.75 |
| Small parts, and so also without the next | 111 | 2.31 |
| One replica fetching for its site | 44 | 1.71 |
| The signal of a full link | 43 | |
| All of them, and the fix of S770 | 193 | |

A later change took the first row to 39 ms and 1.04. The estimate of the log's speed began at zero, and each early round of gossip counted as a period with no growth.
So the fetching replica was slow for its first second, and its neighbour gave up on it.

The signal of a full link matters for state transfer: on links of 45 MB a second the p99 was 60 ms with it, 127 without, and 35 before.

### Real processes

These are single quick profiles on a shared machine. No answer was wrong, and nothing was shed. The usual p99 is that of the seconds before the return, with the site down.

| Run | Build | Usual p99, ms | Each second's p99 during the catch-up | Served after |
|---|---|--:|---|--:|
| 150,000 a second, links of 24 MB, a cut of 10 s | Before | 155 | 399, 602, 537, 274, 207, 171, 193 | 10 s |
| | S770 and S771 fixed | 165 | 177, 204, 211, 262, 328, 279 | 7 s |
| 450,000, links of 66, a cut of 12 s, twenty cores | The same | 105 | 117, 270, 477, 155, 733, 500, 172, 436, 214 | 14 s |
| | With the signal of a full link | 97 | 105, 144, 239, 90, 483, 244, 105, 461, 352 | 16 s |
| | With S772 fixed too | 105 | 129, **261**, 126, 121, 123, 123, 144, 120, 157, **172** | 12 s |
| 190,000, links of 31, a cut of 10 s | The same, twice | 135; 140 | At worst 197; 272 | 8; 9 s |
| | With more slack for late answers, twice | 140; 140 | At worst 276; 208 | 8; 8 s |

**The goal for the p99 is missed in single seconds.** At 450,000 two seconds of ten were over 1.5 times the usual. The first came about 2 s after the return in most runs, and was not traced.
The runs at 190,000 that had 272 and 276 ms had under one idle core. On a machine with none, the p99 was 300 to 500 ms during the catch-up, and often over 200 afterwards.

On such a full machine the fetching also fell to 21 to 26 MB a second, below its floor of 32, probably because answers came later than the 100 ms allowed. At a million a second, the first build had not served after 27 s.
The slack is now 400 ms while no link has a queue. The next run fetched 23 to 38 MB a second, and served no sooner, so that gain is not shown.

In another such run a new checkpoint appeared halfway, and both replicas dropped their replay for a state transfer. They had not served after 14 s, where replaying took 10.
The rule compared the log with the checkpoint's size alone, but a transfer fetches the same log as history, and its indexes too. Under a heavy load, about half a minute's absence is now replayed. One more run then began no transfer, but had no idle core, fetched about 24 MB a second, and had not served after 14 s either.
**So a machine with no core to spare still misses both goals,** and the final build has not been run at a million a second.

## The design

**Parts.** `PullPart` asks for the batches that begin in a range, so answers do not overlap. A part is 8 ms of the pace. An answer of 2 MiB held a link of 24 MB a second for 87 ms.
The server reads one block before the range, to learn whether a batch begins there. A replica that is needed still asks for whole answers, at once.

**One replica fetches.** The lowest-numbered replica of the site goes to the other sites. Its neighbour waits for it while it is within half a second's fetching, and has gained on the log in the last second.
It takes no new message, since gossip has each commit point. The second replica is level up to a few seconds after the first.

**The room on the links.** A queue on a peer's link lengthens the round trip of its gossip, and the shortest round trip is a baseline that even a new process knows.
That picks the source of each part, and limits all fetching beyond the floor. A queue that stays while the limit is at its floor comes to count as usual, so jitter cannot hold a rebuild back for long.

## Failovers

The pause in the simulator, when the primary freezes while a site is 2,600 blocks behind on slow disks:

| ms | Lagged, one site | Restarted, one site | Lagged, 20 ms apart | Restarted, 20 ms apart |
|---|--:|--:|--:|--:|
| Before | 348 | 318 | 340 | 565 |
| After | 348 | 318 | 298 | 514 |

**One case is slower, because the bug hid it.** A site that had skipped ahead for no reason was already voting. A backup that froze half a second after the return then stopped payments for 47 ms, and now does for 204.
For the primary it is 254 against 296 ms. Those are the usual times of [skipping ahead](skipping-ahead.md).

## Wrong guesses

- **That the primary's link carried the catch-up.** In the simulator it served only 4 to 11% of what a replica needed, with either the parts or the early pace switched off.
- **That what was queued during the cut mattered.** An outbox keeps a second's frames, and is emptied when a dial fails. Nor are live batches sent to a backup that is over 32 MiB behind.
- **That asking the peer with the fewest answers outstanding would avoid a full link.** One backup sent 65 MB a second on a link of 66, while another sent 38.
- **That the spikes which were left came from the pace.** The signal of a full link took the worst second only from 733 to 483 ms. They were S772.
- **That a transfer could start fast and back off.** It took two seconds to come down, at a p99 of 358 and 432 ms against 115. It now starts slowly.
- **That the first commit point shows a busy view.** On an idle cluster it paced a restarted replica for two periods, and one failover took 476 ms instead of 318.

## Not built, and what is left

| | |
|---|---|
| Packing pulled batches | It would save about a third of the bytes, by [the figures for live batches](compact-entries.md#between-sites), for 250 ns an entry. With one replica fetching, the links have room and the processors have less |
| Filling a skipped gap forward | A replica that really was needed still fetches 1 MiB for each round trip, backward, and applies nothing until it has all. Payments go on, and three others serve reads. Writing below the head is the riskiest part of the log |
| One replica fetching a checkpoint for its site | They ask each other like any peer, which already shares some of it |
| Pacing the archive's puts | Each is 4 MiB, and queued for 30 to 45 ms on a link of 31 MB a second. That sets the usual p99 on narrow links with a site down: about 130 ms, against 70 with six replicas up |
| A lower floor on full links | The log is still pulled at 1.7 times its growth plus 8 MB a second, so that the catch-up has a bound. Backups with less room than that between them will queue |
