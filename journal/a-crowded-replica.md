# A crowded replica, and a site that goes silent

**The problem.** On separate machines at a million entries a second, with a site down, one backup that was short of cores took every bank's p99 to 2 s. And when the primary's site went silent, the p99 was 0.7 to 1.8 s for five seconds.

All figures are quick profiles of `benchmarks/production/run.py` on ten cores of a shared machine, at 200,000 entries a second with 300 banks. Each is one run, and the usual p99 was about 65 ms.
No answer was wrong in any run that was waited for. **Nothing here was measured at a million a second.**

## One replica is short of cores

A whole core was enough at this rate, so the benchmark got two harsher faults. Busy loops in another control group take part of a core, as a host does. A quota stops the whole process for the rest of each 100 ms, as Kubernetes does.

**The limit.** With a site down, each commit waits about five times for the crowded replica's threads. At a million a second, receiving, writing and acking cost a backup about 1 µs an entry, applying and what follows from it 1.9, and its banks 0.7.
So it can do without over two thirds of its work.

### The trace

With 0.3 of a core, the neighbour's acks took 207 ms at p99, against 8 on the others. Its driver got an equal share with the threads that resolve, apply and serve banks, which all have the same priority.
The primary lost its quorum after about a second. The new view's backlog then overflowed the queues, and banks were refused. The replica itself turned away only reads, and only after 6 s. It went on taking writes, since its log was not behind: every commit had waited for it.

### Options

| Option | Verdict |
|---|---|
| More levels of priority | Not built. They do nothing against a quota, and a primary needs its applying as much as its acks |
| Shed when the state machine lags its peers | Not built. The lag comes late, since the whole cluster slows to this replica's pace. Slow reads of the disk cause one too |
| Gossip "unfit to lead" when late | Not built. If all were late, every candidate would delay its campaign |
| Use the distances that backups send the primary | Not built. They are medians of a second, and with a site down each includes the crowded replica's delay |
| **Each replica reports how late its driver runs, and one that is much later than three others sheds** | Chosen. It takes one small message in wire version 15 |

The driver asks to run every 5 ms, while the log grows by over 2 MB a second. A backup is crowded if it was over 12.5 ms late in three of the last four gossip periods, or over 3 ms while its state machine lags, and three fit peers are under a third as late.

| It sheds | How |
|---|---|
| Writes, reads and feeds | It refuses them as left behind, so its banks move |
| Applying, and with it receipts, flushes and compactions | If commits need it, the pace starts at a quarter of the log's growth. A late period multiplies it by 0.7, and a punctual one by 1.1. Resolving moves to the background threads |
| Uploads | It tells its peers that it is not fit for them |
| The lead | It is unfit to lead. A primary hands over after ten crowded periods, with the usual doubling tenures |

Relaying is not shed by this rule. The primary already prefers the backup that trails less, and that was not traced here.

### What it gave

| Each second's p99, ms, from the fault | Before | After |
|---|---|---|
| The neighbour has 0.3 of a core | 610, 2023, 1835, 1188, 424, 332, 279, and a view change | 279, 93, 73, 67, 103, 89, 114 |
| A distant backup has a quota of 0.5 | 299, 2277, 2130, 1737, 1245, 631, 360, and a view change | 242, 72, 70, 76, 72, 75, 116, 141 (the first form) |
| A distant backup has 0.3 | Not run | 655, 237, 80, 82, 86, 103 |
| The primary has 0.5 | 3162, 2884, 2179, 1319, 395, 105, 134 | 1401, 1311, 430, 75, 98, 90, 110 |

The crowded backup's banks had moved within the first second. The parts were not timed apart, except for the priorities. Without the right to lower nice values all threads were equal, and shedding was not enough ([S753](bugs/S753.md)):

| A distant backup has 0.3, and no privilege | Each second's p99, ms |
|---|---|
| Shedding alone | 2130, 1851, 987, 225, 155, 218, 469, and a view change |
| With background threads five steps lower | 477, 197, 78, 72, 165, 93 |

**The goal of 1.5 times is missed in the first second or two,** since the verdict takes 300 ms and the backlog of that time must clear. A quicker verdict would move a quarter of the banks at every hiccup. Later seconds are mostly within it, and one in five or so is not.

### What bounds it

- **Lag.** A replica that cannot apply the log falls behind without limit, as it did before. Pacing alone leaves it at most 300 s behind, because the pace is never below what waits divided by that.
  Under a quota that lasts for minutes, that floor will use the quota up again. Such a replica needs more cores.
- **Memory.** What waits is on the disk. The log in memory and the batches that are resolved ahead have their old limits.
- **Flapping.** It serves again after a second in which it is level and punctual. A replica that was a million entries behind took about 3 s to catch up, and did not flap. Clients return only after about 30 s, so one that is crowded only by its banks sheds about that often.

**The cost.** A bank that knows only this replica's address is refused while it sheds. With a site down, anything else that needs this replica's state machine waits for it. A primary's hand-over is slower than a backup's verdict, on purpose.

### Wrong guesses

- **That lateness means waiting for a core.** In an overload the primary's own turns took 12 to 36 ms, and it handed over for nothing, twice. The thread's processor time is now subtracted. That was not enough on a full machine, so a primary must also stay crowded for a second,
  by twice the factor. That raised the crowded primary's worst second from 618 ms to 1,401. One overload of 14 s then had no hand-over and no shedding.
- **That the core could measure it.** Its timer and its reports changed the simulator's schedules, and three tests with thin margins failed. The host now measures, and a punctual replica says nothing.

## The primary's site goes silent

### One large bank, traced

The bank sent 60,000 a second through the primary. Links were limited to 28 MB a second, which is 140 at a million.

| ms after its last answer | |
|--:|---|
| 205 | It leaves. In one case of five the next address is the dead neighbour, which costs 50 ms more |
| 210 | It resends 192 of its 444 requests, since a new stream started with 100 ms of its usual pace |
| 220 | The new view begins |
| 390 | The first answers come. Its new replica had served small banks, so its admission limit was a few thousand transfers, and grew fourfold in each slow round trip. Requests waited 375 ms there |
| 690 | The client has sent its whole backlog |
| 840 | The longest wait ends, at about 730 ms |

### What changed

| Change | Gain |
|---|---|
| A new stream starts with 400 ms of its recent pace | Not separated from the next |
| In a view's first second, a bank whose backlog is twice the admission limit raises it to 150 ms of the cluster's rate ([S751](bugs/S751.md)) | In the simulator, a bank that moved had a p99 of 260 ms against 282 |
| The Rust client dials the next replica once its status call has gone unanswered for 50 ms | Up to 50 ms of the handshake, by calculation. On loopback there is nothing to gain |
| The other clients do not wait out the dead neighbour ([S752](bugs/S752.md)) | Below |

Raising every replica's limit at each view change was tried first. It took an older simulated fail-over from 320 ms to 340, probably because smaller banks then got more of the new primary's first windows.

| Worst second's p99, ms | Before | After |
|---|---|---|
| No limit on links | 502; 565 at 150,000 a second; 356 | 399 |
| 28 MB a second | 893; 705 | 827; 672; 453 (the first form) |

The 356 and the 705 already had the rule for crowding, which did not act. One payment took this long when the primary and its neighbour, the next address, were frozen:

| Three runs, ms | Before | After |
|---|---|---|
| Go | 518, 508, 507 | 266, 260, 260 |
| Python | 524, 514, 516 | 287, 272, 264 |
| Java | 440, 423, 422 | 246, 215, 212 |

Java's figures are too low for two timeouts. It had probably moved to the neighbour while it warmed up, so they show only its earlier status call.

### What stands in the way

**The goal of 500 ms is missed on narrow links, where the gain is within the noise.** In the worst run nothing waited for admission. The new primary's first commits took 110 to 220 ms each, and it sealed under half the offered rate for 400 ms. Why was not traced.
The leads are a put to the archive, which holds such a link for 150 ms, the first batches' copies for the dead site, and a packet that the link's queue dropped.

Beyond that, the fair queue gives the whole backlog to the largest banks. With a tenth of the capacity to spare, a pause of 200 ms takes 2 s to clear, and a bank with 30% of the load waits over 600 ms (calculated). Only serving the oldest first would spread that.
