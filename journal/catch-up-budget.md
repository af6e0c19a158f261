# The pace of a catch-up

**The problem.** A late replica should be whole soon, a wiped one should rebuild at 200 MB/s, and the banks' p99 should no more than
double meanwhile. On one machine all three pull on the same disk.

## The first design

Ten times a second the primary tells everyone its slowest commit. While that was near the usual, the rate climbed by a
step; when it was half as much again, and 3 ms more, the rate was cut. The floor is 64 MB/s.

**The first full-size run** (101 million entries, on a quiet machine whose disk gave 450 to 800 MB/s) was whole in 34.5 s of the 180 allowed, but
its worst p99 went from 13 ms to 37. The harm was in the four seconds after the checkpoint had been fetched. We changed two things at once:

- Chores are paced by how fast the applied position moves, and opening the books moved it by 100 million at a stroke. That lifted their limit for
  about three seconds, which fits. A leap no longer counts (267d38e). We found this by reading, and have not measured it alone.
- There was time to spare, so the step went from 24 to 12 MB/s, the cut from a fifth to a quarter, and the ceiling from 600 to 400 (d8cbf8a).

**Measured** at f0b3f09, single runs under 60,000 single transfers a second, with six replicas on one disk. For the wiped replica
(`scripts/bench/capacity.py rebuild`), the p99 is the median second's; for the late one, that of the worst ten seconds.

| | Load average | Budget | Took | MB/s | p99 before, ms | Meanwhile |
|---|---|---|---|---|---|---|
| Wiped, 2.6 GB | 21 | On | 18.5 s | 140 | 4.7 | 8.2 |
| | 13 | Off | 5.7 s | 451 | 5.9 | 12.8 |
| Wiped, 1.8 GB | 64 | On | 21.9 s | 83 | 258 | 104 |
| 31 million behind | 70 | On | 37.3 s | | 139 | 130 |
| | 64 | Off | 15.8 s | | 156 | 86 |

So on the quiet machine the budget kept the p99 within twice its usual, which running flat out just failed to do, and took three times as long.
**It missed 200 MB/s.** The last three rows say nothing about latency, which other work had ruined already.

## The second (a9a02da)

One slowest commit in a tenth of a second is a jumpy signal. And the *usual* fell sixteen times faster than it rose, so it settled near the best of those
reports, against which ordinary ones looked like strain. Three things changed (`replica/src/throttle.rs`):

- **The middle of the last five reports** is judged, with 5 ms of headroom. The ceiling came down to 320 MB/s, since it is now reached.
- **The usual rises only while the work is idle or at its floor.** If slowing down did not help, the work is not the cause, and it goes on at full speed. If it did, its
  harm never comes to be taken for usual. We had meant to pause now and then and compare; this tells the same apart with no pauses.
- **Steps of 252 KiB,** four times as many, while there is live traffic. In one run each, the p99 went from 7.3 to 9.0 ms with those, and from 6.3 to 10.8 with steps of 1 MiB.

Old (4421df0) and new in turn, on a 32-core machine (AMD EPYC) that ran nothing else. A wiped replica, with 2.5 to 2.6 GB to fetch:

| | MB/s | Median second's p99 before, ms | Meanwhile |
|---|---|---|---|
| Old | 160, 181, 120 | 5.9, 6.0, 8.6 | 10.0, 10.5, 14.7 |
| **New** | **237, 237, 240** | 6.0, 6.6, 5.8 | 9.5, 11.1, 9.4 |

Those include starting, and a second or two of learning what is usual. The audit's `late-replica`, 101 million behind, stopped before its closing checks:

| Budget | Whole after | Worst ten seconds' p99 before, ms | Meanwhile | Cores that the host took |
|---|---|---|---|---|
| On | 40.1 s | 24 | **12.9** | 0.8 |
| | 45.3 s | 41 | 20 | 3.8 |
| | 43.4 s | 78 | 25 | 4.0 |
| Off | 27.8 s | 17 | **68** | 0.3 |

A fourth run with the budget on was cut off by the time limit of its sitting, and gave no figures.

**The "before" flatters us,** since chores left from the filling run for its first ten seconds. In the first and last rows the p99 had settled at 7 ms by the
time that the replica came back. Against that, the budget is just within twice, and running flat out is nearly ten times.

**What is still weak.** A replica that has just started learns what is usual from five reports, while it is already fetching at the floor. If those
happen to be slow, it is too bold until quicker ones come.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### Catching up

A replica that is behind takes what payments leave, as long as a majority serves without it. If the cluster needs it, or nothing is being committed, it has no limit.

| Work | Its lowest speed | Beyond that |
|---|---|---|
| Pulling the log, and applying it | 1.7 times the log's growth, plus 8 MB a second. So it is level within twice its time away | It speeds up until commits take 30% longer: quickly to 64 MB a second, and then by about a tenth each second. IDs are resolved on background threads |
| Loading a checkpoint | Three threads | One more every 400 ms, until commits take 30% longer |
| State transfer | 64 MB a second, or 200 bytes for each new entry if that is more | It speeds up until commits take half as long again |

The peers with the most to spare supply the most. Four pulls are in flight, to the backups in turn, and one that answers late is left out.
In a state transfer each peer has two requests outstanding, and up to ten while it answers within 40 ms and a round trip (`crates/replication/src/repair/depths.rs`).
The tables' Merkle trees are fetched ahead of their leaves, so that no request waits for the hashes that it names.
