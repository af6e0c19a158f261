# The target on separate machines

**The question.** Does the target hold when each replica has its own disk, eight cores and a real link, with TLS, feeds and the archive on, through the loss of a site and a power cut?
One 32-core machine cannot answer it. With feeds a replica needs over five cores, and the load needs about as many as two replicas.

**The answer is no.** With everything on and a site down, fb932584 carried 700,000 entries a second at a worst p99 of 181 ms, and did not carry a million.
It lost nothing through the loss of a site and a power cut, and no answer, balance or feed was wrong in any run.

## Set-up

Nine virtual machines had 8 cores (AMD EPYC) and 32 GiB each: six replicas, one MinIO store, and two for the load, which were near all three sites. The sites were 20 ms apart.
The network was tunnelled on those same cores, with packets of 60,000 bytes. The hosts were shared, and took up to 1.3 cores from replica 4 and 2.3 from one load machine.
A disk wrote 0.9 to 2.1 GB a second. The volume that can lose power was an image on it, and wrote 240 to 550 MB.

Each load machine ran this for 450 banks of its own, on a ledger that was at most a few minutes old:

```sh
mendlog bench --accounts 5000000 --banks 450 --clients 450 --followers 450 --bank-certs certs \
    --random-ids --holds 0.75 --batch 23 --threads 6 --deadline 60s --rate HALF --duration TIME --json
```

## Every run

Each was made once. Rates are summed over the two load machines, and waits, in ms, are the worse machine's. The two began up to 10 s apart.

| Offered | Feeds | Fault | Volume | Seconds | Answered a second | p50 | Worst p99 | A replica's cores |
|--:|---|---|---|--:|--:|--:|---|---|
| 250,000 | On | None | Image | 10 | 247,000 | 70 | 130 | 1.6 to 2.4 |
| 1,000,000 | On | None | Image | 20 | 751,000 | 483 | Over 60 s, counting the 10% that were shed | 3.7 to 4.6 |
| 1,000,000 | On | The primary's site is cut off at about 35 s | Disk | 100 | 665,000 | 1,475 | The same, with 29% shed | 3.0 to 5.1 |
| 1,000,000 | Off | That site is still off | Disk | 25 | 748,000 | 406 | The same, with 9% shed | 3.1 to 3.8 |
| 500,000 | On | The same | Disk | 25 | 499,000 | 88 | 342 | 3.0 to 4.3 |
| 400,000 | On | The primary's site at 22 s; all six lose power at 45 s | Image | 80 | 400,000 | 82 | See below | |
| 700,000 | On | Replicas 4 and 5 are dead | Disk | 25 | 698,000 | 93 | 181 | 2.9 to 4.5 |
| 1,000,000 | Off | The same | Disk | 25 | 988,000 | 160 | 1,827 | 3.4 to 4.5 |
| 1,000,000 | On | The same | Disk | 25 | 652,000 | 1,204 | Over 60 s, with 19% shed | 3.1 to 4.7 |

At 400,000 a second, a typical second's p99 was about 80 ms with all six, and 115 with four. The second in which the site was lost had 444. After the power cut, the four that could reach each other
answered within 3.8 s, of which at least one passed before they were started. The backlog was gone 5 s later, and nothing failed or was shed.

The runs were shorter than the disks allowed, but for the one with the power cut. No epoch ended, so nothing was pruned.

## What limited it

- **The links, at least in part.** A bare TCP connection between sites carried 35 to 41 MB a second to replica 4, and 90 to replica 3. The log needs about 60 at the target.
  Replicas 4 and 5 fell behind at a million a second with over four idle cores each. Feeds add about 70 MB a second to each of four replicas, and the tunnel's busiest thread was at 70 to 80% of a core.
- **Not the cores.** No replica used more than 5.1, and each machine had at least 1.2 idle after the tunnel's 1.3. On one large machine, [a replica with its share of the feeds](../feeds-at-the-target.md) used 5.5 at a million. So eight is the least to plan for.
- **Perhaps the busiest bank's one connection.** It has 7% of the traffic. At 700,000 a second a tenth of the feeds' entries lagged by over 600 ms while payments did not. This was not traced.

So these runs do not show whether the product would hold the target on untunnelled links. They do show that p99 is over 100 ms with a site down, even at 400,000 a second:
a hold waits for two round trips between sites and often a third for clocks, and each hop within a site cost about 1 ms more here than on loopback.

When the primary's site was cut off in the third run, replicas 4 and 5 were far behind. Both [skipped ahead](../skipping-ahead.md), and the run's longest pause was 440 ms.
