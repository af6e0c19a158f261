# Production on separate machines, at level 6

**The question.** Does production hold a million entries a second, through the loss and return of a site, when each replica has its own disk and link?
One machine cannot answer it: six replicas and their load need more than its 32 cores, and share its disk. [The last try](2027-01-08-separate-machines.md) carried 700,000, and the bytes on links have since been nearly halved.

**The rate holds with a site down, and not through the loss of the primary's site.** No answer, balance or feed was wrong in any run, and the six replicas ended at one position.

## Set-up

Ten virtual machines had 8 cores (AMD EPYC) and 32 GiB each: six replicas, the benchmark's store with puts of 150 ms, and three for the load, which were near all three sites. The sites were 20 ms apart.
The network was tunnelled on those same cores, with packets of 60,000 bytes, and took about 1.4 of a replica's. Speeds vary between runs there, and the host took up to 1.4 cores from one replica.
The build was 076a6c5b, without link-time optimization. Each run was made once, in this order, on one ledger that grew to 227 million entries. Nothing was pruned, and 0.5.0 was not run.

| Bare | |
|---|---|
| One TCP connection between sites | 129 to 132 MB a second |
| One to a load machine | 161 to 368 MB a second |
| A disk | 1.9 to 2.3 GB a second, and 0.3 to 0.4 ms for a durable write of 64 KiB |

Each load machine ran this for a third of the banks:

```sh
mendlog bench --uetrs --holds 0.75 --batch 1:50,8:30,50:17,400:3 --accounts 3333333 --account-skew 1 --client-skew 1.3 \
    --banks 300 --clients 300 --followers 300 --first-bank FIRST --bank-certs certs --threads 6 --deadline 60s --rate THIRD --json
```

## Every run

Rates are summed over the load machines. Waits are in ms, and are the worst machine's.

| Offered | Banks | Fault | Seconds | Answered a second | p50 | A typical second's p99 | Worst p99 of ten seconds | Longest pause | Shed |
|--:|--:|---|--:|--:|--:|--:|--:|--:|--:|
| 1,000,000 | 900 | A site is down | 40 | 991,000 | 84 | 110 | 705, in the first ten | 78 | 0 |
| 1,000,000 | 900 | The primary's site is killed at about 30 s, and started 20 s later | 120 | 965,000 | 224 | 110 before it | Over 60,000 | 185 | 2.7% |
| 231,000 | 9,000 | None | 30 | 229,000 | 94 | 105 to 180 | 2,834 | 74 | 0 |
| 600,000 | 900 | The primary's site is killed at about 16 s, and started 15 s later | 70 | 598,000 | 89 | 100 to 190 | 926 | 124 | 0 |

| The returning site | Away | Voting after | Level after |
|---|--:|--:|--:|
| At 1,000,000 | 20 s | 10 to 15 s | 45 s and 65 s |
| At 600,000 | 15 s | 6 to 8 s | 16 s and 20 s |

## Where the time went

**With a site down, nothing was full.** Replicas used 3.5 cores and the primary 4.1, and each machine had 1.8 to 2.7 idle. The primary's driver was 72% busy, and its tunnel 86%.
It sent 100 to 116 MB a second. The limit for a hold is 41 ms, so the p50 is twice that. The first five seconds were slow, with a p99 of up to 780 ms, and the cause was not found.

**After the failover the largest banks waited, and the rest did not.** The new primary took over within 185 ms, and the cluster went on committing about a million a second. But the p99 was over 4 s from the second of the failure, for 40 s.
The slow requests in the replicas' logs were mostly those of the three largest banks, each with about 9% of the traffic on one connection, and each moved from replica to replica.
Such a bank sends about 3,800 requests a second. My first guess was its limit of 2,048 open calls, but the benchmark uses streams, and each is one call. Its limit on memory, its client's back-off and
the resending of its whole backlog at each move remain as suspects. None was traced.

**The primary's link was probably full.** It sent 124 to 152 MB a second while the site caught up, and the other replica of its site 160 to 207. Those are as much as a bare connection carried.

**A busy primary resigns.** In both runs with a fault, some time after the site had returned, the primary handed over because "another replica gets answers from a majority much sooner".
The sites were equally far apart, so its own queues are the likely cause. Around each hand-over the p99 rose, to 1.4 s at 600,000, and to 8 s with shedding at a million, where it had begun to rise some seconds earlier.

**9,000 banks took 1.1 to 1.6 cores and 3.0 to 3.8 GiB on each replica.** The three load machines began at different moments, and the slow seconds of one may be those in which another made its 6,000 connections or opened its accounts. That was not checked.

## What to try next

1. Trace one large bank through a failover. Its client should probably stay at a replica that is only as slow as the others.
2. Leave a primary's own load out of its distance.
3. Move feeds off the primary, whose link and driver are the first to fill.
