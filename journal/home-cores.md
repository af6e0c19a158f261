# Where a commit's threads run

Home cores have since been [removed](wake-ups.md#tuning-for-one-machine).

**The problem.** At the peak an undisturbed second had a p99 of 7 to 10 ms, so any disturbance at all took ten seconds past the target. The profile
was flat, and I had taken that to mean that nothing was left to find. But a look-up in the table of 900 clients, which fits any cache, was 7% of applying. So the caches were
cold: each thread is woken thousands of times a second, and on 32 cores it lands somewhere new nearly every time.

Figures are from a 32-core virtual machine (Intel Xeon), with six replicas, a million accounts, and the outside audit's load at 150,000 a second. The variants
took [turns](peak-latency.md#comparing-on-a-noisy-machine) of 200 ms within a run, so compare only within a column. In the *busy* runs, builds had six other cores.

| p99, ms | Busy | Busy | Busy | Busy | Quiet | Quiet |
|---|---|---|---|---|---|---|
| Anywhere | 10.9 | 12.3 | 14.2 | 16.8 | 9.5 | 11.1 |
| A core each for the driver and the client threads, and one for all jobs | 10.0 | | | | | |
| Three cores for all, but resolving anywhere | | 10.3 | | 16.7 | 12.0 | |
| Two for sockets, and one for all jobs | | 9.7 | 10.5 | | | |
| Three for sockets, and one for appending, recording and applying (60da290) | | | 10.4 | 13.5 | 8.6 | 9.0 |
| **Four cores for all of those** (fc4a315) | | | 10.9 | 32.3 | 8.3 | 8.8 |
| Five, of which one replica's were the builds' | | 56.2 | | | | |

Any home takes an eighth to a quarter off p99, and 3 to 12% off those threads' processor time.

**I first chose two rooms,** for the busy runs. Then a primary's apply thread was seen to wait 27 ms for its one core. Counting over the last run, jobs waited
more than 2.5 ms to start 165 times with two rooms, 63 times with one, and 15 times with none. The worst ten seconds are made of such waits, so one room won, and it is
simpler. It is still four times as many as with no home: that is the price.

**A home can be a trap,** as the 32 and the 56 show: those replicas' cores were a neighbour's too, and the trials had no way out. I had expected the neighbour's lower
priority to protect them, but the kernel shares a core between login sessions before it looks at priority. So a thread now looks five times a second at how long
each resident has waited. If one is short of room they all leave, and try again after 1 s, and up to 32. Beside the builds, that one replica left and the other five stayed.

**What it costs elsewhere.** Full batches, with the data in memory, ran at 2.45 and 2.36 million a second, against 2.49 with `--roam`. On a machine with too few cores to give each replica four,
nothing changes. One replica alone on a large machine gets a home too, but we had no such machines to measure that on.

## What did not help

| | In turns | |
|---|---|---|
| Keeping the home's cores from going idle, by spinning at the lowest priority | p99 22.1 against 11.9; 14.8 against 12.8 | I thought that waking an idle virtual core was the cost. It is not |
| Client threads resting for 200 or 400 µs between polls | 8.5 and 8.9, against 8.7 | As [before](threads.md) |
| A linger of 1 ms, not 1.5 | p50 4.4 against 4.8, but p97 7.9 against 7.5 | More trips to the disk |
| Reno in place of BBR on the replicas' sockets | Two whole runs each, too unlike in their neighbours to compare | |
| Optimizing the whole program as one unit | 7% less processor, in one run | The release build took four minutes instead of under one |

These were temporary switches, and were not committed.
