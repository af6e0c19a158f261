# Failing at the peak, and rebuilding under load

**The problem.** At 800,000 entries a second, a returning site took the p99 from 80 ms to 7.7 s on a machine with few cores to spare. Nobody had rebuilt a large ledger under load.

## What was wrong

[The budget](catch-up-budget.md) paced only state transfer. A site that is seconds behind uses none: it pulls the log and replays it, and both ran flat out.
The replay also ran on the resolving threads, which have the priority of commits. In a quick profile on 14 shared cores at 280,000 a second, the two replicas replayed five times as fast as the log grew.
The p99 of those four seconds was 227, 236, 481 and 770 ms, against about 70 before.

State transfer had the opposite fault. Each peer had two requests of 252 KiB in flight, which from three peers 20 ms away is about 70 MB a second (counted).
Every 127 leaves of a table first cost a round trip for the block with their hashes, and were charged to the budget twice. Each large table was fetched by itself.

## What was built

[The design](../docs/design/write-path.md#catching-up) has the rules. The gains are in simulated time. **None was timed by itself on real machines.**

| Change | Gain |
|---|---|
| A spare replica pulls and replays at 1.7 times the log's growth, and faster only while commits do not slow | On shared disks, the p99 during a return was 41 ms against 71 with no budget, and 30 before it. It was level after 1.4 s against 1.0. That was the first form of the pacing |
| A pull's speed is judged beyond the round trip, and may begin inside an attachment | At 80 ms, 18 MiB took under 5 round trips against 9.3. **With attachments, pulling ahead had never worked:** an answer that began inside one was empty |
| Pulls go to the backups in turn | Not timed. All three serve some, where one served all |
| Trees are fetched ahead of leaves, tables in groups, and prompt peers get ten requests | Not separated. On real processes, 200 MB a second on average and 380 at best, where the count above allowed 70 |
| A rate makes up 8 ms of late polls | Not timed. A step of 32 blocks lasts 1.6 ms at the peak, so one step for each poll could not keep the floor on a busy machine |

**It costs time without a vote.** A site that was away for 8 s used to count again after about 3, and may now take 11 (counted). If the cluster comes to need it, the limits end within a gossip period.

## The first measurement

One run each, on 32 quiet EPYC cores with the data in memory. The build had the first form of the pacing, in which the rate doubled every half second and applying ran on background threads.
The wrong guesses below led to the final form, which has [its own measurement](#the-final-form).

| Goal | Measured | Cause of the gap |
|---|---|---|
| `site-returns`: at most half above the p99 without the fault | **Missed.** 260 ms in the worst ten seconds. The seconds had about 70 with four replicas, 283, 256 and 211 at the return, and 95 to 140 with all six at the end | The first seconds' loading and pulling. Six replicas take 24 µs an entry, or 20 of the 32 cores |
| The same in production, at a million | **Missed.** It voted within 4 s, but was not level in 23, and the p99 rose from 75 ms to over 2 s | With all six up and no fault the machine has 5 idle cores and a p99 of 120 to 220. Replaying 0.7 times more on two replicas takes 3 cores, and their pulls ran at 270 MB a second |
| `storm`: 100 ms | **Missed.** 7.8 s, at 597,000 a second of 695,000. The generator was up to 300 ms late | 35 µs an entry over six replicas, so 750,000 a second need 26 cores beside the generator |
| The primary's site fails: a pause of 300 ms | Met: 92 ms | |
| The same: no second's p99 above 500 | **Missed.** 782 and 750 ms, and then 127 | That second answered 746,000, and the next 1,238,000, which is about all that the machine can do. So a backlog of 250,000 takes a second to clear |
| Offered twice the highest rate, keep 90% | Just met in full batches: 90% of 2.59 million. In production, offered 3 million, it answered 0.8 to 1.4 million in each second, with 1.8 cores stolen | |
| Feeds that have left memory cause no lasting collapse | Met. With all 900 starting 7 s late at a million a second, the worst second's p99 was 248 ms, and the rate held | They gained nothing on the log in 15 s: the backlog's loader rests half of the time, and so reads about 0.9 million entries a second |
| Blank disks: voting in 9 s and whole in 72, with payments within 100 ms | **Missed,** by calculation from 120 million entries. Payments had 100 ms, but each replica fetched only 200 MB a second, with 3.4 cores stolen. At that rate 200 million entries would vote after about 27 s and be whole after 75 | The budget cut the rate whenever commits took 30% longer. Each 100 MB a second also takes about a core at the receiver, and a third of one at its peers |

## The final form

These are also one run each, of ad26cd17, on 32 EPYC cores with the data in memory. **Every goal for the p99 is still missed.**

| Goal | Measured |
|---|---|
| `storm`: 100 ms | **Missed, but no regression.** 4.9 s, at 645,000 a second and 32 µs an entry. Just before it on the same machine, 0.5.0 (24aac7d3) had 13.9 s, at 536,000 and 37 µs. The generator was 188 and 1,425 ms late at p99 |
| `site-returns`: at most half above the p99 without the fault | **Missed.** 137 ms in the worst ten seconds, and 154 in the worst second, at 763,000 a second. Most seconds had about 70 with four replicas, and the last ten had 85 to 117. 377 calls got `UNAVAILABLE` |
| The same in production, at a million for 32 s | **Missed, and 994,418 transfers went unanswered.** No answer was wrong. The site voted within 4 s and was whole within 14. The p99 rose from about 75 ms to 3.4 s in six seconds, and did not recover in the 17 s that were left. From 2 to 5 cores were idle, against 10 before. The cause was not traced |
| The primary's site fails: a pause of 300 ms | Met: 85 ms |
| The same: no second's p99 above 500 | **Missed.** 815 and 758 ms, and then 120 |
| Blank disks: voting in 9 s and whole in 72, with payments within 100 ms | **Missed,** with only 100 million entries, at 231,000 a second. The site voted within 19 s and served within 29. It was not whole when the load ended, 37 s after its start, and each replica had fetched 5.7 GB. The worst p99 was 187 ms |

The cores that the host took were 0.1 to 0.2 in the audit's runs, and were not recorded in the others. The host was busy in the last: over the whole run, with the writing of its history, about five cores were waiting for it on average.

## Wrong guesses

- **That the controller would find the harm.** A replica that has just started learns the usual latency while it is already loading, and the primary's commits run at a priority that the harm reaches last.
  So the rate reached 270 MB a second within two seconds. Beyond 64 MB a second it now grows by a tenth each second, and the first 300 ms after a start are limited too.
- **That applying could be background work.** On a full machine a serial step waits for a core at every hand-over, and the replay fell below its floor while still harming payments. Only resolving stayed there.
- **That a storm has one expensive part.** In a quick profile the driver had 26%, banks' sockets 21, resolving 15, reads 11, background work 10 and applying 8, and no function had over 3.
  Refusing reads would save less than their 11%, since a refusal still costs its HTTP/2 call. So nothing new is refused.
- **That the limit on a start's first 300 ms was free.** On an idle cluster it slowed a distant backup to one pull in each round trip, which an existing test caught. It now ends once the primary is heard to be idle.

## The lasting bad state, traced

Near its capacity the production benchmark left about 3% of its transfers unanswered, with cores idle. Two things showed why. `run.py --timeline` now prints each second's window, longest queue and fullest threads.
And a patched client printed, for each large bank's stream, what it had in flight, what was waiting and why it moved. **There were five causes, and two of them were in the benchmark.**

| Cause | What showed it | Change | Gain by itself |
|---|---|---|---|
| [S350](bugs/S350.md). For 100 ms after the window had been full, batches were sealed only by their timer. That is 4,000 transfers in 4 ms, or in 8 while the primary's disk is busy | In the simulator, after a failover, 20,000 were in flight in a window of 116,000 while requests waited. They left in bursts, exactly 100 ms apart | Between distant sites, a batch that overflows is followed at once | The simulated failover's p99 fell from 464 ms to under 330. The real one's worst second fell from 864 ms to 565 and 541 |
| [S351](bugs/S351.md). A client's stream had at most 40,000 transfers in flight | The largest bank's busier stream offers 170,000 a second. It stood at 40,000 in flight with 400,000 waiting, while the primary's queue was empty | The limit is what was lately answered in 400 ms, and a new stream starts at the old one's pace | Not separated. With both this limit and the replica's raised, one failover lost nothing where another had lost a million, but the host took 5 cores only from the latter |
| [S352](bugs/S352.md). A client whose own thread was behind timed out while opening each replica in turn | One stream was answered nothing for 7 s, and moved at least six times, while the primary's queue was short | A timeout counts only after 32 more turns of the runtime | Not timed. With turns of 100 ms, a test's client moves twice without it and never with it |
| The benchmark ran its load and its links at nice 0, beside replicas' threads at nice -10 | After a site's return the fullest load thread ran for 19 to 40% of the time and waited for the rest, with 3 to 4 cores idle. The window was 5 to 20% used | They run at -10 too | Not separated from the next |
| The thread with the largest bank also had an eighth of the others | It was 70% busy at a million a second | Clients are dealt out by their shares | 51% busy |

Neither change to the benchmark is more lenient. It offers the same requests at the same times, counts each wait from when the request was due, and now takes more processor time from the replicas.
**But figures from before them are partly the load's own,** and do not compare with later ones.

**Idle cores did not mean spare cores.** With six replicas at a million a second, 3 to 6 of the 32 stayed idle while threads waited for one. I infer that the kernel stops searching for an idle core on so full a machine.

Two more changes were made beside these.

| Change | Gain |
|---|---|
| The feeds' loader rests only while it reads twice as fast as the log grows | 900 feeds that began 7 s late at a million a second were all within a second of the log 7 s later. Before, they gained nothing in 15 s. The worst second's p99 meanwhile was 102 ms |
| A primary whose log grows by over 10 MB a second is judged by its lowest distance in ten seconds | In the simulator it keeps the lead through two queues of 45 ms that last 4 s each. A busy primary that really is distant now leads for ten seconds more. Not run on separate machines, where the hand-overs were seen |

### What is measured now

These are single runs on 32 EPYC cores with the data in memory, and were not alternated with the old build. Production's runs at a million were checked, with nothing wrong or unanswered. Those at 2 million were not waited for. **The audit's were ended before their checks.**

| Goal | Measured | Cause of the gap |
|---|---|---|
| A site returns in production at a million: at most half above the usual p99 | **Missed narrowly.** 112 ms in the worst ten seconds before the fix of S350, and 106 after it, against about 68. The worst seconds of the return had 129 and 135. It voted within 3 s, and was whole within 12 | Six replicas fill the machine. With all six level the seconds had 71 to 98 |
| The primary's site fails: no second's p99 above 500 | **Met in one run of three:** 565, 541 and 426 ms. The pauses were 86, 74 and 89. In the third the site returned 8 s later, and no second then passed 109 | The bank at the dead replica waits for its sockets to close, and the largest banks get the whole backlog, since the queue is fair |
| `site-returns` | **Missed.** 123 ms, against about 67 with four replicas | The same full machine |
| `storm`: 100 ms | **Missed.** 2.4 and 9.7 s | See below |
| Offered 2 million | 1.50 million a second, against 1.29 before, when the host took 3 cores. With 8 taken it was 0.88 | The window is now full, and the primary's driver and the load's fullest thread run or wait for a core over 90% of the time |
| Blank disks | Not run again. Nothing here changes what is fetched before a vote | The checkpoint's size, as above |

### A billion accounts

`testing/scale/restart.py restart --accounts 1e9 --transfers 5e6` ran once on one replica, with 32 EPYC cores, 128 GiB and a virtual disk. It had no TLS, feeds or archive, and compares 100 accounts across the restart.

| | |
|---|---|
| Opening the accounts | 283 s, or 3.5 million a second |
| Transfers among evenly drawn accounts, for 10 s or more | 2.6 million in the median second, and 2.4 in the slowest |
| Peak memory | 83,799 MiB, or 88 bytes an account |
| Disk | About 50 GB, judged from the file system's use. Snapshots were 1.2 GB of it, since almost no account had a balance |
| A restart, with an empty page cache and 4.8 million entries to replay | 19.8 s, of which loading took 17.7 |

A ledger whose accounts had all been used would have far larger snapshots, and would load them more slowly.

### The storm is mostly the audit's own wait for a core

The audit's generator and its proxies between sites also run at nice 0. A patched replica ran every thread ten steps lower, which is what `nice -n 10 mendlog start` does as root. The runs alternated.

| Worst p99, ms | As it is | Ten steps lower |
|---|---|---|
| `storm` | 2,425; 9,699 | 182; 442 |
| Its generator's lateness at p99 | 160; 274 | 45; 87 |
| Its thousands of transfers a second, of 750 | 717; 636 | 746; 741 |
| `site-returns` | 123 | 106 |

In a profile of a storm the machine was 80% busy: the generator 14%, resolving 13, reads 12, background work 11, banks' sockets 10, the drivers 8 and applying 6.
Half of its duplicates are of any earlier ID, which every replica must find in the index, and that probably explains why resolving costs twice its usual time. A refusal could not save that, since a duplicate is found by looking.

**The default was not changed.** Lowering the other threads, instead of raising those that payments wait for, would keep their order, need no privilege, and starve no neighbour.
But in a control group of its own, as under systemd or Kubernetes, a replica would gain nothing from it. And beside a program that hogs the cores it would lose what [nice -10 gained](peak-latency.md). That side was not measured.
A gap of five steps was also tried once: with the audit its worst p99s were 1,507 and 680 ms, each from a stall of a second or two, before the fix of S350.

### What did not work, and wrong guesses

- **Following every overflowing batch at once.** At one site the timer's gaps follow the disk, and keep bursts from queueing at it. Without them small banks' p99 in an overload rose to 63 ms against a limit of 50, and one scenario kept only 88% of its peak.
  Asking that the path be fast mended the second. Asking that the disk also have room did not mend the first. So within a site a backlog is still sealed at 4,000 transfers in three of the disk's write times.
- **The memory quota, the limit on open calls and admission** were suspected. No timeline showed a refusal for memory or calls, and admission refused only in true overload.
- **Larger fixed limits on what is in flight** did not raise the rate when 2 million were offered, and turned waits in the client into refusals at the primary.

## Not checked

`make flow-control` was not run to its end. About ten of its 200 checks ran, and none of those was seen to fail. With 12 threads, and again with 5, it ran out of 16 GB of memory, and the cause was not traced.

## Not built

| Option | Why not |
|---|---|
| Replaying under `SCHED_IDLE` | It would take exactly the idle cores. But a starved job can hold a lock that the driver needs, and it helps only replicas that share a machine |
| Peers tell a returning replica their usual latency | The right baseline, for one more message. The slow growth hides most of the error |
| One replica of a site fetches, and its neighbour copies from it | It halves the load on the peers and on the line. On disks that read 25 MB a second, two replicas cannot both outrun a million entries a second without it |
| Voting without the key tables of merged runs | They are about two thirds of a checkpoint, so this is what would reach 9 s on ordinary links: 5.4 GB in 9 s is 600 MB a second. But the replica could not apply a duplicate without a peer, so it would not have a checkpoint |
