# The final black-box runs

**All three runs of ten minutes on 5bbc2a28 failed their first check.** None lost an acknowledged entry or paid twice. They found one wrong answer that is still open, S412. Shorter runs afterwards failed too, and found S413 and S414.
A model that had written none of the product's code made them. It did read some of that code, to diagnose failures.

## The three runs

They ran side by side on 20 of 32 cores. The load average was 400 to 930, since CI ran through their first seven minutes. So **these runs cannot show whether the promises of service hold.**
All had `DEVICES=1 TLS=1 ARCHIVE=1 CLIENTS="command python java" DURATION=600 RATE=3000 DISK=1G STORE_DISK=2G RESERVE_MIB=128`, with their images in memory. The checker was that of 5bbc2a28.

| Run | Seed | Other settings | Entries | Broken, and how many times |
|---|--:|---|--:|---|
| All faults | 8010 | `STANDBYS=2 ROLES=1 EXPORTS=1 APART=10ms`, every default fault of machines once and then at random, and the faults of networks and stores, gray ones included | 2,267,925 | *history* 900, *answered* 1, and one fault could not be made |
| Upgrade | 19931 | `PREVIOUS` of 24aac7d3, `CUTS=1`, the raise, and then `MACHINE="power power kill freeze"` | 2,383,161 | *history* 1,873, *answered* 86, *reading* 7, *clients* 300, *receipts* 1 |
| Restore | 22495 | `LOAD=300000`, power cuts, kills, freezes, failing disks and partitions, and `LAST="mend restore"` | 2,617,824 | *history* 419, *answered* 2, *reading* 1, *clients* 300 |

In all three, *durable*, *ordered*, *linearizable*, *once*, *convergent*, *rules*, *caps*, *expiry*, *serving*, *losses*, *levels*, *denied*, *waits*, *verified* and *archived* held.
So did *members*, *roles*, *exports*, *removed*, *keys* and *repaired* in the first, and *fenced* in the third. The first run's `write-errors` failed no write, and its `damage` could not always be made.

| Failure | Cause |
|---|---|
| *receipts* | **S412, open.** At level 5, the operator's only uses of an ID are duplicates, one of them for a bank that later pays under that ID itself. Once the older entries have left the window, the operator's receipt of the ID is that bank's transfer. It is what the fix of [S411](../bugs/S411.md) left. A script showed it again on three replicas, with a control. [Its page](../bugs/S412.md) names an expected failure |
| *clients* | In each run one import of 300 lines exited with 2, and paid nothing. **Undiagnosed,** because its message was not kept. Its date may have left the window of ten seconds during a stall |
| *history*, *reading*, and *answered* in the last two runs | Replicas refused late retries as overloaded or fell behind, reads stopped at single replicas for up to 18 unexcused seconds, and calls took over 5 s. Starvation is the likely cause, and most refusals came while CI ran. It is not shown |
| *answered* in the first run | The checker's fault: an operator's look-up lacked `several_legs`, and got the documented refusal. It now sets that |
| The fault that could not be made | The script's fault, and not mended: `damage` struck a standby whose directory had no files yet |

## Shorter runs afterwards, on 5bbc2a28

These do not replace the three. The first three below ran side by side, at a load of 95 to 390. The lab's probe saw 11 and 20 stalls of the machine in the two lab runs, where it had seen over 250 in each of the long ones.

| Run | Seed | Result |
|---|--:|---|
| All faults, 270 s | 25136 | **Failed:** *history* 24 times, and *receipts* once. The rest held |
| An upgrade with `CUTS=1`, and then a restore, 270 s | 13485 | **Failed:** *history* 6 times. The rest held |
| `upgrade.sh` with TLS and an archive, 4,000 a second, 200 s | | **Failed:** `bench` got no answer from 0.5.0 as it began, while the two labs were starting |
| The same for 110 s, once the labs had ended | | **Failed:** *ordered* 4 times, for one ID. The rest held, and the longest pause was 103 ms. So this script has still not passed whole |
| `checks/room.py` | | All 15 held |
| `checks/restore.py` | | **Failed** 1 of 28: its check of a lost request was older than the fence. It now demands the fence too, and all 29 held. Nobody else has checked that change |
| The scripts for S410 and S411 | | Both pass |

**So *history* still broke on a much calmer machine,** and no run has shown that it holds on this build. One replica said that it had fallen behind 5 s after a restore, and another just after a power cut of a third.
Four replicas also refused late retries in one second, because the look-up had waited too long. No stall of the machine was printed near the two incidents of the second run. These may be faults of the product, and need idle cores to tell.

The broken receipt is **S413, open.** The signed leaf of a close that got `TOO_MANY_UNSETTLED_CYCLES` says `COUNTERPARTY_UNAVAILABLE`. The API's list of the outcomes that are hidden in this way lacks that one.
By the code, such a receipt always comes with its true reason, so the fix may be only to the API's comment and then to the checker. Neither has been changed.

The broken look-ups are **S414, open.** At level 6 the operator looked up an ID without naming a sender, and got its own entry and also bank 1's refused transfer under that ID. The API says that a caller which has an entry gets only that.
The extra entry is a true one, and the operator may see it. The operator had just sent its own transfer again. By the code, a repeat whose date is before the window leaves a repeat key, and the look-up then adds the other senders.
That is likely, and no script has shown it. The checker is unchanged.

## Earlier runs, while the checker was being extended

These ran on ab0a1ee8 unless they name c63d04b8. The machine's load average was between 90 and 560 on 32 cores, and the one run that was measured got about three cores.
All had TLS and an archive. None lost an acknowledged entry or paid twice.

"Starved" below means that *history*, *reading* or *answered* broke, mostly by refusals of late retries as overloaded, or by a replica that had fallen behind. Runs with no faults broke them in the same way, so starvation is the likely cause. That is not shown for each refusal.

| Run | Seed | Settings | Result |
|---|--:|---|---|
| 1 | 28270 | Power cuts, 180 s, 5,000 a second | **Failed** *ordered* and *rules*: the model lacked the rule that a duplicate is final |
| 2 | | `local.sh`, with `tamper` | Every verdict held, and the 140 mutations that ran were caught. **Failed,** since one old mutation panicked on an answer with repeats |
| 3 | 4862 | `DEVICES=1` | **Did not start.** The machine refuses `PR_SET_IO_FLUSHER`, so the device does without it |
| 4 | 29982 | Power cuts with `DEVICES=1`, 90 s | **Failed** *rules* once, for the same gap as run 1 |
| 5 | 32057 | Failing and slow disks, 200 s | **Failed** for that gap, and starved. The mended model accepts its log |
| 6 | 25937 | No faults, shared IDs, 100 s | **Starved** |
| 7 | | `upgrade.sh`, 4,000 a second, 200 s | **Failed:** a pause of 815 ms, and two faults of the checker's. See below |
| 8 | 32090 | `LOAD=300000` through six power cuts, then 40 s of power cuts | Passed |
| 9 | 6562 | All faults | **Did not get to its load.** The script asked for the receipt of position 2, and receipts began at 4 |
| 10 | 4522 | All faults, standbys, 240 s | **Starved:** the recorder itself stopped for seconds. The script also exported one cycle twice |
| 11 | 25693 | An upgrade with `CUTS=1`, 270 s | **Starved:** 16 reads were refused by two replicas that had fallen behind |
| 12 | 31456 | Ending in a restore, 160 s | **Starved,** and the recorder named the old incarnation with a position of the new one |
| 13 | 16389 | 60,000 a second in batches, with power cuts and failing disks, 120 s | **Overloaded,** so `bench` timed out and reads stopped for up to 102 s. It found [S410](../bugs/S410.md), and a gap in the check of receipts |
| 14 | 16112 | An upgrade with no faults, 150 s | **Starved.** It found [S411](../bugs/S411.md) |
| 15 | 24999 | All faults, on c63d04b8, 300 s | **Starved** badly: a change of members did not finish in 90 s, no cycle's export finished, and Java calls ended over 2 s late. A start waited 16 s for an emptied store, of which the lab's operator took 9 s. S410 again, and another gap in the check of receipts |
| 16 | 21014 | Six times the traffic of shared IDs, on c63d04b8, 120 s | **Starved.** S410 again |
| 17 | 27378 | The same, through an upgrade | **Starved.** S410 and S411 again, once from 0.5.0. The model lacked a case of `ID_UNVERIFIABLE`, and the mended one accepts the log |

Run 13 is the only one whose appends were meant to be large enough for the log to be allocated ahead. Nobody confirmed that they were.

### What was added

| | |
|---|---|
| Traffic, model and mutations | Sweeps, recoveries from frozen accounts, unsettled cycles and their settlement, and searches. These were written from the manual and the API, and agreed with the replicas at the first try |
| Traffic and model only | Loading, and a few IDs that every sender keeps using |
| Faults | Reads, writes and flushes that fail, slow disks, and power cuts that lose or tear direct writes |
| A stricter check | A fence is allowed only if the log has that restore |

**Three rules of the model were written after reading the product's code,** so they are not independent of it: which duplicates count as undated IDs, and two cases of `ID_UNVERIFIABLE`.
The API's comments mention all but one. They do not say that a bank gets that outcome if level 5 refused the operator the same ID for that bank's account.

The faults of disks are below ext4, in an image that FUSE serves. A preloaded library would miss io_uring, and a FUSE file system in place of ext4 would hide what the page cache does after a failed writeback.
Errors spare the file system's own blocks, since one failed write of its journal makes it read-only. A failed flush often does so all the same.

### Why `upgrade.sh` had never passed

In run 7 `bench` finished with no wrong answer, so its earlier timeouts were not met again. Three things failed.

1. **The checker took an answer for the old release's only if it was read within 100 ms of the restart.** The starved recorder read some nine seconds late. It now goes by the connection.
2. **The model lacked a case of `ID_UNVERIFIABLE`,** which only the new traffic reaches.
3. **Writes paused for 815 ms, and the limit is 300 ms.** `bench` saw at most 225 ms over the same time, so most of that was the recorder's own. The limit is unchanged.

### `make soak-uetrs`

It ran to its end for the first time, on ab0a1ee8, in 37 minutes: six replicas, 900 banks and 100,046,200 payments. None was refused, no repeat was paid, and the balances were right after each of 100 windows.
**It failed its check of growth.** [The figures](2027-01-10-uetrs.csv) are for each window.

| Mean | Windows 6 to 10 | 96 to 100 | Change | 16 to 35 | 81 to 100 | Change |
|---|--:|--:|--:|--:|--:|--:|
| Disk, MiB | 207 | 252 | +22% | 239 | 255 | +7% |
| Resident memory, MiB | 406 | 510 | +26% | 487 | 505 | +4% |

Memory was still rising at window 10. Disk use rises and falls between 200 and 290 MiB every ten or eleven windows, probably because a window is a tenth longer than an epoch. So five early windows are a poor base.
**The run does not show that the two are level afterwards:** a line through windows 16 to 100 rises by 0.27 MiB of disk and 0.33 MiB of memory in each. The tables of clients, which grow by design, explain about 4 MiB in all.

The test now compares windows 16 to 36 with 106 to 126. It was changed after it failed, and its reviewer found it a little looser, since its base is a fifth higher.
**The new form has not run to its end.** Its one attempt ran at a low priority beside the lab, and a payment passed its deadline in window 6.
