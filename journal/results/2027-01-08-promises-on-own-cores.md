# The promises, on cores of their own

A model that wrote none of the product checked [the promises](../../testing/black-box/PROMISES.md) from outside. [The last check](2027-01-08-promises-with-members.md) ran on overloaded cores, and no run passed whole.
These runs had 12 or 16 cores that other work left alone, on a 32-core machine whose load average was 60 to 240. They still shared its kernel and memory. Disks were ext4 images in memory.

**No run showed a lost payment, a second payment or a wrong answer. But none of the three final runs passed at its first check.**

## The final runs

These used a release build of **fb932584** on 16 cores, for ten minutes each. Later commits changed cold starts, plans, flow control and the archive's passes. They had only [one short run](#after-the-last-fixes).

Each had TLS, two stores, pruning, feeds, two standbys, restricted holders, the statement index and sites 10 ms apart. They drew from all the usual faults but `skew`, and from the five gray ones.
The last two also had exports. 50,000 a second is about the most that could be checked in the time: that check took 14 minutes and 16 GB, on two cores.

| Run | Seed | Entries | Faults | Members replaced | Longest unexcused pause in writes | Result |
|---|---|---|---|---|---|---|
| 50,000 a second | 19201 | 30,755,426 | 143 | 22 | 1.5 s | **Failed *history*,** 164 times. All else held |
| An upgrade from the real bd276b04, with faults while releases were mixed | 19202 | 3,828,249 | 145 | 14 | 3.7 s | **Failed *history*,** 10 times. **Five more verdicts failed** after its stores filled |
| A restore at the end | 19203 | | 86 | | | **Stopped** after five minutes, unchecked, since its stores would have filled too |
| The same, with stores of 4 GB | 19203 | 4,030,813 | 163 | 22 | 6.9 s | **Failed *history*,** 23 times. All else held |

**Replicas with no fault of their own still refuse calls.** In the first run, 163 of the 164 refusals said that the replica had fallen behind. Most came during or just after other replicas' faults, and one replica's reads paused for 8.3 s.
Eight replicas and the load shared the 16 cores, so a lack of processor time may be a cause. In the second, all ten came from one replica in under a second, while the primary's link was choked.

**The stores filled by a mistake in the set-up,** which gave each 1 GB. The machine refused to enlarge the third run's while they were mounted. In the upgrade, they were full from the fifth minute, so pruning stopped, and one replica's disk filled.

| Verdict | Why it failed |
|---|---|
| *convergent* | That replica ended with a full disk |
| *verified* | It therefore got no closing scrub, and kept five blocks that the lab had damaged. No replica died |
| *receipts* | The recorder spent its time waiting for it, and never asked for the closing proofs of six trees |
| *repaired* | The store that the lab had emptied had no room |
| *archived* | `archive verify` called the sound store damaged. This is probably the bug below |

**A full store can get a hole in its log, which is an open bug.** With two stores of 11 MiB that were full, replicas were wiped and rebuilt in turn. In two runs of two, `archive verify` then found no intact copy of 132 blocks beyond the store's position.
Without the wipes it passed. Once the stores had room, the hole was filled and it passed again. The cause was not found.

| Script, on fb932584 and shared cores | Result |
|---|---|
| `releases.py`, with the files of bd276b04, and of 2245b39e | All 21 held for each. They had also held on 976e67a4, after a first try that wrote too little to prune |
| `exports.py` | All 13 held. Its first versions failed on 976e67a4, mostly since an index of 4 MiB is too small to hold a segment. Once a replica closed a connection for metrics, on overloaded cores, which is unexplained |
| `roles.py`, `finality.py`, `waits.py`, `restore.py`, `disks.py` | All 95 held |

### After the last fixes

Another model repeated the restore run once, with seed 19203, `DURATION=60` and `RATE=1000`. It used a debug build of ba528de5's product code, on shared cores. **It failed *history* and *exports*.** The other 24 verdicts held, over 122,672 entries.

- ***history*, 3 times.** Replicas with no fault refused reads of old entries, as "cut off from the others". Two came 2.6 s after a cut link was mended, during a replacement. One came as a scrub began. The cause was not found.
- ***exports*, once,** since no cycle was exported. The restore's power cut ended one try, and the other was killed when the load ended, within 12 s: probably (f). The follower's rows were all right.

So short a run had only one cut link, one replacement and the restore. It ran `restore --salvage` and `open`, but no `recover`, no ordinary cold start, and no fault of a disk or a store.

### Not checked

- An upgrade of ten minutes whose stores have room.
- The other scripts in `checks/`, `tamper`, and the Python and Java clients.
- The rows that say "Nothing here": P167, P172, P191, P196, P202, P207 and P211 to P214.
- Real disks, and separate machines.

## Did load explain the earlier failures?

These ran on 976e67a4, without LTO, on 12 cores. A seed repeats the draws, but not the timing.

| Run | Overloaded | On its own cores | Load alone? |
|---|---|---|---|
| Upgrade from bd276b04, `FAULTS=1 RATE=10000`, 110 s | Writes paused for 590 ms, against 300 | **Passed,** with no pause over 100 ms | Yes, as far as one run shows |
| Seed 45101 | One call took 5.02 s | **Passed** | Probably |
| Seed 45102 | *history*, 110 times | **Failed *history*,** 9 times: (d) | Mostly |
| Seed 45103 | *reading* 3 times, *history* 351 times, and 37 s of view changes | **Failed *history*,** once: (e). 23 views for 60 faults | Unknown |
| Seed 13283, with two standbys and sites 20 ms apart | *history*, 23 times | **Failed *history*,** 10 times, **and *verified*:** (a) to (c) | **No** |

Seeds 45101 to 45103 first ran on bd276b04. So both the code and the load have changed, and the storm's end may be due to its fix. bd276b04 was not run again.

## What the runs found

- **(a) A removed member crashed.** It aborted with "a call gets exactly one reply" in one removal of six. It refused its open calls in the middle of a poll that had already answered one. Fixed by 3218f0cb.
- **(b) One backup's bad link took its healthy neighbour out of service.** The primary kept choosing it as its site's relay. The neighbour refused calls in 7 of 7 single `choke` and `blur` faults. Fixed by the time of c31b6476.
  The last check's guess was wrong: killing, freezing or stalling the backups that feed the standbys caused no refusal.
- **(c) One lag of 75 ms made a replica refuse calls for 520 ms.** That happened at failovers, during a scrub, and with no fault at all. Since c31b6476 the lag must last.
- **(d) Late retries were refused as over the sender's share.** Four replicas were in reach, and their clocks disagreed, so holds were being held up. The primary also lost its quorum twice in 5 s with no new fault, which is unexplained.
- **(e) Late retries were refused as overloaded when the load ended,** in two runs. The recorder's 80 idle clients all retry at that moment, which is the likely cause.
- **(f) `mendlog export` is slow to start.** It lists the accounts of each of 900 banks by its own call, six at a time. With sites 10 ms apart, its first file took about 11 s on an idle cluster. During faults, one run wrote nothing in 48 s.
  At 100,000 entries a second, a follower that was killed every 5 to 50 s wrote a tenth of the log while the load lasted. Every row that it wrote was right.

## The other runs before the final code

All had TLS and two standbys. The last three ran on a merge that had the fixes of (a) to (c), as rehearsals of the final runs.

| Run | Entries | Result |
|---|---|---|
| Seed 13283 | | **Stopped** before any load, by a mistake in the new script |
| 13 single faults, most of the standbys' neighbours, 85 s | 536,447 | **Failed *history*,** 21 times: (b), (c) |
| 11 single faults, most of distant backups, 75 s | 464,308 | **Failed *history*,** 115 times: (b) |
| Seed 7001, with an upgrade and a restore | | **Stopped.** The new script gave the standbys the old binary |
| The same, with the script mended, 170 s | 1,163,242 | **Failed *history*,** 109 times: (b), (c), (e). **Failed *exports*,** since each follower was killed before it had written: (f) |
| No faults, with roles and exports, 40 s | 275,886 | **Passed** |
| Seed 7002, at 105,000 a second on 16 cores, 60 s | 6,257,627 | **Failed *history*,** 8 times, around two view changes that no new fault caused. **Failed *exports*,** since no cycle's export finished |
| Seed 7101, at 50,000 a second, 130 s | 6,695,806 | **Failed *history*,** 38 times. Most came from a replica that took 10 s to catch up, against 5, while another site's links were narrow |
| Seed 7102, with an upgrade, 130 s | 861,147 | **Failed *exports*,** since no cycle was exported: (f) |
| Seed 7103, with a restore, 130 s | 828,234 | **Passed** |

## Changes to the checker

Another model read the changes from 976e67a4 to ba528de5. **Every check that 976e67a4 had is at least as strict, in the runs that it could make.** It had these reservations about the new ones:

- **The exports' timing was eased after it failed, and (f) was not fixed.** The follower is killed about a sixth as often, and a cycle's export gets 90 s instead of 20. That is less strict than its first version.
- The gray failures' excuse also covers a pause in one replica's reads, lasts 5 s longer for refusals, and applies whatever other fault overlaps. While three of the six are slowed, *history* judges nothing.
- Standbys are also excused after a restore or an upgrade, until they first serve.

The changes were:

- The lab has gray failures, restricted holders, exports and the statement index, and standbys in upgrades and restores. Rows P198 to P214 are new.
- An answer that only the old release may give was excused if the status before or after it lacked level 4. That also covered the new binary around its restart. One process must now have given both.
- There is one new excuse, for the new gray failures alone. A slowed replica may refuse its callers, as may others that need it for a majority. It still counts among the four that must serve.
- The exports were first killed within 15 s, then 50 s, and now 95 s, because of (f). The comparison did not change.
- The review's `compat.sh` and its mended copy both only print differences. The copy keeps every step, but five of its eight comparisons always differ, since the new command prints more fields.
  So it could not show whether the log was whole after a restore or a salvage. `checks/releases.py` compares every old field of every entry at each stage, and fails if one differs.
