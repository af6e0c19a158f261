# The promises after the speed work

A model that wrote none of the product checked [the promises](../../testing/black-box/PROMISES.md) from outside, after the changes since 9588f56d. Each run had six processes of a release build without LTO.
They shared 32 cores with other work, at a lower priority and load averages of 20 to 190, so they confirm no figure for speed. Data and disk images were in memory, except for the 46 reproductions.

**No run showed a lost payment, a second payment or a wrong answer.** The runs found a crash and calls that outlasted 5 s, and both are fixed.
On the final code, 2ba276ea, four runs of five passed. The fifth broke *history* with five refusals.

## Every run

All labs had `APART=20ms TLS=1 ARCHIVE=1 RATE=5000`, and ran for 150 s unless noted. The mixed load is `faults.json` with sites 20 ms apart, 30,000 transfers a second, holds, chains and statements.

| Commit | Run | Result |
|---|---|---|
| **2ba276ea** | The audit's eleven scenarios, seed 992457463 | **Passed** |
| **2ba276ea** | The mixed load | **Passed** |
| **2ba276ea** | Lab, seed 25764: 41 faults, with a restore | **Passed.** 1,026,826 entries. The longest unexcused pause in writes was 1.2 s |
| **2ba276ea** | Upgrade from bd276b04, with `FAULTS=1 TLS=1 ARCHIVE=1 RATE=10000`, 110 s | **Passed.** 1,348,280 entries, and no pause over 100 ms |
| **2ba276ea** | Lab with a disk cache, seed 29938: 11 power cuts, five of them of all six | **Failed *history*** 5 times, as "reloading". All 807,911 acknowledged items were in the log |
| e708da13 | The scenarios, seed 368223633 | Passed |
| e708da13 | Lab, seed 13595 | Passed. 958,963 entries |
| e708da13 | Upgrade at 40,000 a second, 55 s, on 16 cores of its own | **Cut off** by a limit of 100 s, before it had verified the disks. The checker's verdicts held, with no pause over 100 ms |
| e708da13 | Upgrade with faults, as above | **Failed *pauses*:** 673 ms against 300. The load average reached 166, and `mendlog bench` itself ran 261 ms late. That is the likely cause, but nothing proves it |
| b7ddab14 | The scenarios, seed 368223633 | **Failed `blackout`:** two replicas panicked. The other ten passed |
| b7ddab14 | `faults.json`; the same with sites 20 ms apart; the mixed load | All three passed |
| b7ddab14 | Lab, seed 13595 | **Failed *answered*** 5 times, **and *history*** 4 times, as "left behind" |
| b7ddab14 | Lab with a disk cache, seed 29938 | **Failed *answered*** 4 times, **and *history*** 40 times. All 839,344 acknowledged items were in the log |
| b7ddab14 | Lab with only `muffle`, seed 31804, 70 s | **Failed *answered*** twice |
| b7ddab14 | The 46 reproductions of G1 to G9 and H2 to H5, with `--allow-no-archive` | All passed |

## What they found

**A crash, fixed in f1707be3.** The end of a segment queued a snapshot under one hold of a lock, and its checkpoint under the next. If the applying thread lost its core between the two,
the snapshot was written first, and the replica panicked with "a checkpoint waits for its snapshot". The simulator runs each job whole, so it cannot see such a race. The fix has a test with real threads.

**Calls of up to 9.4 s, fixed in 266d9459.** The fix for [E74](../bugs/E74.md) kept a read of the archive open past its deadline, against P49. It was withdrawn.

**Refusals that the checker does not excuse. These remain, so a lab can fail on them.** The checker was not changed.

- A backup that lags now [turns callers away](../../docs/design/protocol.md#a-replica-that-is-left-behind). Twice a replica with no fault did so, for about a second, at a load average of about 100.
  The first guess was that its site's relay had a fault. The run with only `muffle` did not show that, and the second case had no fault of the network. 7971d1fa shortens the wait for such a relay all the same. No later lab broke this way.
- In the last case, the primary lost power 0.3 s after two replicas had returned. Only three had caught up until 1.3 s later, so refusing retries was right. The checker counts a replica as sound from its start.
  The refusal says that the replica "is reloading its state", which it was not. 9588f56d has the same wording.

With four replicas up and a load average of about 100, one primary resigned five times in 7 s for want of a quorum, on b7ddab14. The timeout was raised only after the fifth. No limit was broken.

## The lab's `power` cannot see a missing flush of a direct write

A direct write reaches the image at once, and the lab cuts only the file system above it. [This patch](2027-01-08-lab-with-a-disk-cache.patch) puts each image in a second image, whose page cache acts as the disk's cache, and cuts both.
It was used with `MACHINE="power power strand" NETWORK= STORE= GEOMETRY=small`. A trial with `dd` shows the difference:

| One direct overwrite, then a cut | As in the lab | With the patch |
|---|---|---|
| Without a flush | Kept | **Lost** |
| With a flush | Kept | Kept |

## Not checked

- Rates over 40,000 a second, large or aged ledgers, real disks and separate machines. No upgrade had distant sites, or the script's default rate.
- Whether the patched lab catches a replica with a flush removed.
- The scripts in `checks/`, the client libraries, the lab's named faults but `restore`, and the audit's `late-replica`.
- The 46 reproductions on the final code.
