# Production on separate machines, after the work on slack

**The question,** written before the machines were borrowed. What do runs A and C give now, and is what remains the link or the cores?
A is a million entries a second for 100 s, with 40 million accounts and a site down. In C the primary's site is cut off in silence for 20 s.
One machine cannot answer it: six replicas and their load fill its 32 cores, and its links are a loopback.

The goals:

- A's worst p99 is at most 1.25 times what the same machines give at 150,000 a second.
- In C no second's p99 is above 500 ms at the loss. After the return nothing is shed, the p99 stays within 1.5 times the usual, and the site serves within 40 s.
- Feeds are within a second of the log 10 s after a cause ends.

## The answer

**In a usual second neither the link nor the cores are full. What remains is one machine's disk or one path faltering, while every commit needs all four replicas.**
The new build is better than 0.6.0 in a usual second and at a site's return. It misses both goals for the worst p99, and **the two worst runs were its own.**
`mendlog bench` checked the answers, balances and feeds of every run, and none was wrong.

| | Goal | 4f2e208f, by run | 0.6.0, by run | |
|---|---|---|---|---|
| A: worst p99 of ten seconds, ms | 127 | 4,555; 276 | 295 | **Missed** |
| C: worst second at the loss, ms | 500 | Over 60,000; 1,090; 750 | 3,441; 991 | **Missed** |
| C: shed | 0 | 9.2 million; 0; 0 | 0; 0 | **Missed once.** The shedding began before the return, and lasted 25 s beyond it |
| C: worst second after the return, and the usual one before the cut, ms | 1.5 times | Over 60,000 and 137; 680 and 84; 203 and 94 | 3,293 and 100; 246 and 88 | **Missed,** at best for three seconds of 50 |
| C: the site serves after, s | 40 | 17; 24; 23 | 61; 63, both after the load | Met |
| Feeds are within a second of the log, s after the cause | 10 | 4 at most | 3; and once not while the load lasted | Met |

## Set-up

Ten virtual machines had 8 cores (AMD EPYC) and 32 GiB each: six replicas in three sites 20 ms apart, the benchmark's store with puts of 150 ms, and three for the load, which were near all sites.
Replicas 0 and 1 share a site, as do 2 and 3, and 4 and 5. They had TLS, default settings and the machine's own disk. The network was tunnelled on the same cores, with packets of 60,000 bytes.
These are the same kind of machine as [last time](2027-01-10-separate-machines.md), but not the same ones. **Their hosts were shared, and speeds varied between runs,** so a difference between two single runs proves little.

Both were release builds. Each run had a fresh ledger, and 4f2e208f made the load for both. Each load machine ran this, and the three began paying within 0.3 s of each other:

```sh
mendlog bench --uetrs --holds 0.75 --batch 1:50,8:30,50:17,400:3 --accounts 13333333 --account-skew 1 --client-skew 1.3 \
    --banks 300 --clients 300 --followers 300 --first-bank FIRST --bank-certs certs --threads 6 --deadline 60s --rate THIRD --json
```

Each machine's threads, link bytes and idle and stolen cores were read every second, with the replicas' metrics and connections. Each replica's machine also pinged four others 20 times a second.

| Bare | |
|---|---|
| One TCP connection between sites | 108 to 137 MB a second, with the tunnel's thread a quarter busy |
| All that one machine can send, on six connections | 421 to 753 MB a second, with that thread full. Replica 0's sent 676 |
| One connection within a site, measured after the fifth run | 243 to 362 MB a second, but **120 from replica 4 to 5,** and 192 back |
| A round trip | 21 ms between sites, and 1.3 to 1.9 within one |
| A disk | 0.11 to 0.16 ms for a durable write of 64 KiB, and 0.2 to 0.5 at p99. It took 500 MiB at 350 to 560 MB a second at first, and at 1,400 to 2,000 later |

**The last page took one connection's 130 MB a second for a machine's limit.** Here a machine could send three to six times that.

## Every run

They are in the order in which they were made. The rate is a million a second, except in the first. Waits are the worst load machine's, in ms.
In C the primary's site was cut off at 19.4 s and returned at 39.4, and the load lasted 90 s.

| Run | Build | Fault | p50 | A usual second's p99 | Worst p99 of ten seconds | Worst second | Shed | Feeds' lag, p99 |
|---|---|---|--:|--:|--:|--:|--:|--:|
| 150,000 for 40 s | 4f2e208f | 4 and 5 are down | 64 | 77 | 102 | 119 | 0 | 97 |
| A1 | 4f2e208f | The same | 81 | 101 | **4,555** | 4,620 | 0 | 750 |
| A | 0.6.0 | The same | 84 | 110 | 295 | 358 | 0 | 187 |
| C1 | 4f2e208f | 0 and 1 are cut off | 198 | 9,290 | **Over 60,000** | Over 60,000 | **9,191,182** | 471 |
| C | 0.6.0 | The same | 125 | 209 | 3,391 | 3,441 | 0 | 6,652 |
| C2 | 4f2e208f | The same | 118 | 176 | 860 | 1,090 | 0 | 348 |
| A2 | 4f2e208f | 4 and 5 are down | 77 | 100 | 276 | 315 | 0 | 181 |
| C3 | 4f2e208f | 4 leads, and 4 and 5 are cut off | 76 | 100 | 643 | 750 | 0 | 216 |
| Crowded, for 90 s | 4f2e208f | 4 and 5 are down, and 1 has three cores for 39 s | 78 | 99 | 369 | 582 | 0 | 303 |
| C | 0.6.0 | As in C3 | 79 | 113 | 905 | 991 | 0 | 340 |

**C3's layout was chosen after C1 and C2,** to leave the poor path between 4 and 5 out of the four that remain. It shows the loss alone, and does not replace those two.
0.6.0 was not run at 150,000, or crowded. A first try at the former never started, because the replicas rightly refuse a store without TLS until they are given `AWS_ALLOW_HTTP`.

## Where the time went in A

This is A2, from 10 to 90 s. The limit for a hold is 41 ms, so the p50 of 77 is 1.9 times that. An entry took the four replicas 12.4 µs, against [a limit of 4.6](../where-the-time-goes.md).
It took 12.5 in A1, and 14.0 with 0.6.0. A batch needs all four, so "half" is the second, and both "90%" and "the last" are the fourth. The times are interpolated in wide buckets.

| ms from a batch's arrival, as p50 / p99 | Half | The last | Which was last |
|---|---|---|---|
| Flushed | 1.9 / 6 | 2.0 / 12 | The primary's neighbour, which also uploaded |
| Acknowledged | 2.7 / 9 | 3.2 / 15 | The same |
| Commit recorded | 10 / 31 | 37 / 65 | The primary, which waits a round trip for acks |
| Known to be committed | 31 / 49 | 41 / 72 | The same |
| Applied | 39 / 72 | 42 / 88 | The primary; at p99 its neighbour |

| | The primary | Its neighbour | The distant two |
|---|--:|--:|--:|
| Computing, ns an entry | 2,391 | 2,630 | 2,568; 2,208 |
| In the kernel | 584 | 756 | 682; 567 |
| Waiting for a core | 731 | 2,677 | 1,639; 786 |
| The busiest thread, % of a core | 53, the driver | 52, applying | 49; 40, applying |
| Idle cores, of 8 | 3.2 | 2.3 | 2.7; 3.2 |
| Cores waiting for the disk | 0.2 | 0.2 | 0.2; 0.2 |
| Cores that the host took | 0.0 | 0.3 | 0.3; 0.3 |
| The tunnel's thread, % of a core | 78 | 78 | 75; 71 |
| MB a second received; sent | 72; 121 | 133; 101 | 65; 70 and 68; 49 |
| MB a second written | 105 | 104 | 104; 104 |
| A ping to the other site, ms, as p50 / p99 | 22 / 28 | 22 / 29 | 22 / 29 |

**A request mostly waits for round trips.** The load added 1 ms to a usual ping. The fullest thread was the tunnel's, but it was already 55% busy at 150,000 a second.
After A1's stall the same four committed 1.6 to 1.8 million a second for three seconds, with 1 to 2 cores idle on each.

### The slowest seconds

| Run and second | p99, ms | What the samples show |
|---|---|---|
| A1, 93 to 99 | 815 to 4,620 | **Replica 1's disk stalled for four seconds.** Its appends took about 100 ms on average, in place of 2, while it wrote a quarter as much. The other disks were well, and cores were idle. It was probably the host: the other two runs of A passed that position freely |
| A1, 27, 28, 84 and 88 | 219 to 251 | Appends of 70 to 90 ms on that disk |
| A2, 20 | 315 | Replica 2 sent 29 segments to its peers again, and its live outbox waited 164 ms. This one second made the run's worst p99 |
| A2, 15 | 152 | Pings of about 50 ms |
| 0.6.0, 40 and 41 | 328 and 358 | Pings of up to 97 ms, and outboxes that waited 85 and 126 |
| A1 and A2, 0 | 183 and 210 | Nothing. Admission's slow start is the suspect |
| A1, 15, 54, 63 and 64; A2, 10 | 176 to 336 | Nothing. The cause was not found |

Ten of A2's seconds were above 127 ms, and 22 of 0.6.0's.

## C

| Each second's p99, ms | From the second of the cut | The usual one while the site is away | And after its return |
|---|---|--:|--:|
| C1 | 6,324; 12,255; 21,234; and rising | Shed | Shed for 25 s, and about 160 from 35 s |
| C2 | 1,090; 881; 537; 481; 467; 181 | 200 | 197 |
| 0.6.0, in that layout | 2,245; 3,310; 3,424; and over 1,200 for six more | 174 | 283, and over 1,300 for the last 16 s |
| C3 | 750; 424; 111 | 101 | 102 |
| 0.6.0, in that layout | 991; 705; 131 | 126 | 113 |

The new primary began within 0.5 s of the cut in every run. Why the first second then costs 750 ms or more was not traced. The feeds that had been at the lost site lagged by up to 2.8 s, with either build.
Both runs of 0.6.0 logged `SkippedAhead` at the return, and none of the new build's did.

### C1 collapsed on one narrow path

For 35 s the four committed only about 700,000 a second, with 2.3 to 3.2 idle cores each. The primary sent the other site's batches to replica 4, which relayed them to 5.

| From 22 to 36 s | C1 | C2 | 0.6.0 |
|---|--:|--:|--:|
| MB a second from the primary to 4 | 21 | 28 | 29 |
| From the primary to 5 | 0.6 | 0.6 | 1.6 |
| From 4 to 5 | **32** | 45 | 45 |
| A usual ping from 4 to 5, which is 2 ms when idle | **34** | 18 | 12 |
| A usual ping from the primary's neighbour to 5, which is 21 ms when idle | 24 | 23 | 22 |
| Cores that 5's host took | 2.1 | 1.3 | 0.4 |

So the queue was on the path from 4 to 5, and not at 5's own link. In C1 replica 4 had megabytes unsent on that connection, a commit took 150 ms, and the primary's window held at about 110,000.
The log needs 45 MB a second there, because that hop is not packed. Packed, it is 28.

**The route never changed.** By the code in `relay.rs`, turns go to the backup that trails least, and a large batch for another site is always relayed.
The backup behind a narrow path is the one that trails, so nothing leads to sending it a copy of its own. Such a copy was not tried.
Replica 5's disk also stalled for about two seconds just before the return.

0.6.0 met that path in a better state, so these runs do not show whether it would have collapsed too. Nor do they rule out that the new build is worse there.

## A backup on three cores

The primary's neighbour was confined at 21.4 s. The next six seconds had a p99 of 168 to 582 ms. **It turned its callers away only after 5.5 s,** when it was about a million entries behind, and was level 5 s later.
From then on a usual second had about 105 ms, against 92 without the fault. Its writers began to return while it was still confined, which cost two seconds of 276 and 225. No feed lagged by over 0.9 s.

## Shedding and hand-overs

No primary handed over under load in any run. No replica answered `unavailable_left_behind` at 150,000, in A1 or in A2, and in C3 only the two that had been cut off did.
In C1 replicas 4 and 5 did so with all six up, and in C2 replica 5 did for about 19 s. They were really behind, with the path between them queued or 5's host busy. So no false shedding was seen.

## What stands in the way

1. **With a site down, the slowest of four disks and three paths sets each commit's time.** One burst of lost packets makes a run miss A's goal, and more cores or a wider link would not change that.
   A usual second's p99 is itself 1.3 times that at 150,000.
2. **A narrow path within a site limits the whole cluster,** although a direct one looks free. Packing that hop, or sending a second copy while the relay's outbox has a queue, might end it. Neither was built.
3. **The first second of a silent loss** is 250 ms over its goal at best.
4. **A crowded backup keeps its callers for seconds,** where the aim is one.
