# The promises, checked a fourth time

A reviewer who wrote none of mendlog checked [the saved list](../../testing/black-box/PROMISES.md) at 6af1c424, before the last fixes.
Every replica was a process of a release build, on one machine with 32 cores, with its disk in memory. Other work kept every core busy, but these runs had priority over it.
The host never took more than 2% of the processors.

**No run lost an acknowledged payment or paid twice.** The only wrong answers came from 2245b39e before its upgrade, and each was [D2](../bugs/D2.md).
**Of 37 runs, one failed:** [`hostile`](#hostile-an-honest-banks-p99-was-105-ms), by its limit on latency.

## The runs

| Runs | Runnable threads, on average | Result |
|---|--:|---|
| 33: all but `hostile`, `figures` and `readme`. Seeds from 8529, and 5.7 million entries in the lab | 141 | Passed |
| Ten minutes with an upgrade first: seed 202, 193 faults, 4.9 million entries | 161 | Passed |
| Ten minutes with a restore last: seed 203, 171 faults, 4.2 million entries | 161 | Passed |
| `hostile` | 91 | **Failed** one of 11 checks |
| `upgrade` again, to try [the mended recorder](#the-pauses-before-the-upgrade-the-checker-was-wrong). It had passed among the 33 | 90 | Passed |

The runs of ten minutes had [the same settings and seeds as before](2027-01-02-promises-third-check.md#three-runs-of-ten-minutes), and the mended recorder. The longest pause in writes with no excuse was 1.0 s in the first, 1.3 s in the second,
and 1.4 s in the shorter runs of the lab. In `upgrade` no pause was over 100 ms. The sections below list the other runs, which were made only to diagnose.

**Not run:** `figures`, `readme`, and the ten minutes at 150,000 a second. `room` and `lab-strangers` passed although [E105](../bugs/E105.md) and [F10](../bugs/F10.md) were not yet fixed: each shows its bug only now and then.

## `hostile`: an honest bank's p99 was 105 ms

That was beside one bank's flood of 2.8 million holds, against a limit of 50. No call failed, and the other attacks gave 11 to 15 ms. That attack was then repeated alone.

| Commit | p99 from when each payment was due, ms | p99 from when it was sent |
|---|---|---|
| 8f46f221, alternating with the next row | 47, 34, 39 | |
| 6af1c424 | 54, 50, 44 | |
| 6af1c424 | 39, 100, 44, 63, 42, 55 | |
| 6af1c424 | 52, 47, 77, 55, 91, 41 | 32, 31, 39, 31, 33, 33 |

In the last row no call took over 46 ms. The script pays every 20 ms on one connection, and waits for each answer, so a series of calls of 25 ms builds a queue in the script.
One call in ten now takes over 21 ms. The likely cause is the wait that [A53](../bugs/A53.md) added between those commits. The machine had a part too: the primary's busiest threads waited 2 s in 10 for a core.
The documents give this limit for a quiet machine, and none was to be had. So **the check fails on a busy machine, and the promise is neither confirmed nor refuted.** The script is unchanged.

## What the last check left unexplained

### The pauses before the upgrade: the checker was wrong

`upgrade` had failed with pauses of 316 and 378 ms, against 300, while all six still ran 2245b39e. While it sets up, the recorder makes one write at a time, and it opened each connection at its first call.
`bench` opens 900 from the same address at about that time, and [handshakes from one address wait for each other](../../docs/security.md#what-is-not-defended). So a handshake was taken for a pause in all writes.

| While `bench` starts, three times each | Slowest new connection, ms | Slowest write on an open one, ms |
|---|---|---|
| 2245b39e | 273, 128, 173 | 42, 23, 23 |
| 6af1c424 | 300, 326, 307 | 33, 42, 39 |

The recorder now opens its connections before its first write. Every write is still judged, with the same limit, and so is every reconnection after a restart.
Each recorder was started 21 times, from 0 to 420 ms after `bench`. The old one saw two pauses in its set-up, of 219 and 253 ms. The new one saw none of over 100 ms.

### A pause of 2.4 s beside 2245b39e: not seen again

No record of it survives, so it has no diagnosis. Six replicas were given either release at random, and one or two at a time were stopped or killed, under writes to all six.
With priority, the longest pause in 84 such steps was 64 ms. Without it, at a load of 180, the longest in 39 was 615 ms.

### Eleven late calls of the Python client: the machine

The four that were printed ended 1.7 to 2.2 s late, in a run with no priority beside 100 to 430 runnable threads. The same faults were made again, in two runs side by side, at a load of 130 to 260.

| | Calls | Over 0.7 s late | Latest |
|---|--:|--:|--:|
| With priority | 34,060 | 0 | 0.42 s. One fault freezes the client for 0.5 s |
| Without | 10,107 | 20 | 1.53 s |

During each of the twelve latest, a thread of that process that only sleeps and looks at the clock was held up too, for 0.6 to 2.1 s. In the lab, no client passed its deadline by over 56 ms.

### The ten minutes that met A14: the verdict was right, but it took one more fault

The real cluster had committed nothing since the copy was made, as [A14](../bugs/A14.md) needs. But a copy that has pruned is normally found out by the archive. In that run, one of the two stores was emptied
1.8 s after the cold start, and a network fault covered those seconds. Five real disks were started beside one from a copy that had pruned, once in each of these ways:

| The stores | Result |
|---|---|
| Both sound | The copy's replica stopped, and the five had a primary in 0.6 s |
| One emptied before the start | No primary in 15 s |
| One emptied after the copy's replica had started | No primary in 15 s |

An empty store counts as out of reach, and the replica stops only if every store says that it lacks the epoch. One store's word would have ended that pause. But the same evidence arises from three old disks, two that lag,
a store that is not mounted and one that has lost its last epochs, and going on would then lose payments. So it is right to wait.

The seed does not decide this. This time `fork` began after the first network fault had ended, so the real cluster had committed more, and the copy's replica stopped at once. **That run's pass does not show that A14 is gone.**

### The set-up of a script for E2: the machine

It needs a million entries to be pruned after 20 s of load, which takes over 50,000 a second. With priority the unchanged script passed. Without it, at a load of 266, a copy that prints more failed in the same way, with 261,109 entries in the log.
None of those had been pruned. Pruning waits for two more checkpoints once an epoch is archived, and the script's few later writes did not make them. In a run on one core, pruning likewise stood still after the load, and caught up within 400 more writes.
In a run with priority and eight short loads, it kept up.

## Every row

*Held* means in these runs, and no more. An open bug breaks its row whether or not a run shows it. These are the bugs that were listed as open at 6af1c424, with E105. [The index](../bugs/README.md) has those found or fixed since.

| Rows | Result |
|---|---|
| P132 | Its check **failed** on a busy machine. Also **broken** by D23, which these runs do not show |
| P58, P59 | **Broken** by E19. `clocks` shows the first |
| P47 | **Broken** by A14, which the diagnosis above shows. Also by A56, A149 and E73, which these runs do not show |
| P78 | Held in this release. **Broken** by 2245b39e before its upgrade |
| P13, P89 | **Broken** by F10, and P89 also by A160 and E74. These runs do not show it |
| P52 | **Broken** by A164, E75 and E105. These runs do not show it |
| P1, P44, P141 | **Broken** by A30, A163 and A166. These runs do not show it |
| P1, P2, P101 | **Broken** by B30 and B40. These runs do not show it |
| P24, P87 | **Broken** by B69. These runs do not show it |
| P81, P118, P138 | **Broken** by E44, B3 and A31, in that order. These runs do not show it |
| P131 | **Broken** as worded, for a payment that was refused. The recipe that replaced it held |
| P146 | Its sizes held. Its latencies are **broken** by [the cost of the fixes](2027-01-02-cost-of-the-round.md), and by A170 and A171. `figures` was not run |
| P130 | Held in each upgrade. The rolling restart of `figures` was not run |
| P56, P136 | Not checked |
| Every other row | Held |
