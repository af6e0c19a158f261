# The manual's figures before it was shortened

These are the pages on performance and sizing as they stood at ab0a1ee8. [docs/performance.md](../../docs/performance.md) now has the main figures. This page keeps the rest, with their methods and calculations.

## Performance

mendlog's target is a million entries a second with one of three sites down, at a worst p99 of 100 ms. **It carries that rate in production, and meets that p99 in four short runs of six. It misses it by far when a site returns at that rate.**
It sustains 150,000 transfers a second from 900 banks, but misses its goals for their latency.

### Production

The production benchmark has TLS, 900 banks' feeds, UETRs, a slow S3 archive and 10 million accounts. Sites are 20 ms apart, and one is down.
The replicas and the load shared one 32-core virtual machine (AMD EPYC). Each run began with a new ledger, pruned nothing, and had every answer checked. A cell lists every run.

| Data | Thousands a second | p50, ms | Worst p99 (goal 100) | Processor time for an entry, µs |
|---|---|---|---|---|
| In memory, for 30 s | 996; 994; 1,001 | 60; 58; 60 | **120**; 81; 86 | 13.8; 13.4; 14.3 |
| On volumes that write 112 MB a second and read 13, for 20 s | 1,000; 994; 996 | 71; 62; 66 | **206**; 87; 99 | 14.4; 14.1; 14.8 |
| In memory, for the full 140 s, on a slower build of this release | 999; 998; 1,000 | 61; 61; 61 | **142**; 98; **124** | 16.4; 15.9; 16.0 |

The figures in bold miss the goal. In the first two rows, those were the machine's first runs, and its host took 1.2 and 2.2 cores, against at most 0.6 in the others.
The goal of 5.8 µs for an entry is **not met.** The volumes are throttled file systems in memory.

Each replica writes 95 to 98 bytes an entry. So a volume of 125 MB a second carries this rate on a new ledger, and probably not on an old one, whose larger merges add up to 30 bytes by calculation.
A compact feed takes 129 bytes an entry in this load, against a goal of 130. The journal shows where the time goes.

**Replicas that share one disk can wait for seconds.** Four of them write about 415 MB a second at this rate. The test machine's disk takes about 8 GB quickly, and then slows to less than they need.
Under the target load below, the worst p99 was 85 to 102 ms while that disk kept its first speed, and seconds once it slowed.

These faults ran once each in the production benchmark, with the data in memory and no wrong answer. With six replicas up at a million a second, the machine has few idle cores.

| Fault | Measured | Goal |
|---|---|---|
| The primary's site fails at a million a second | A pause of 85 ms, and a p99 of 815 ms in the worst second | 300 ms: met. 500 ms: **not met** |
| A site returns at that rate | It votes within 4 s. The p99 rose to over 3 s, and about a million transfers of 32 million went unanswered | At most half above the usual p99: **not met** |
| A site returns with blank disks to 100 million entries, at 231,000 a second, on a busy host | It votes within 19 s, and was not whole after 37 s. The worst p99 was 187 ms | 9 s and 100 ms: **not met** |

### Loading history

`mendlog load` takes **529,000 transfers a second,** as the median of three runs that ranged from 507,000 to 544,000.
`benchmarks/migration.py load` timed 2 million transfers between 300,000 accounts, on six replicas with TLS that shared one 32-core machine. No rate has been measured across sites.

### On one machine

Six replicas and the load shared one 32-core virtual machine (AMD EPYC) and one disk, without TLS, feeds or an archive. Each run began with **a new ledger,** used random IDs, and had every answer checked.
A cell lists every run. The *worst p99* is that of the worst ten seconds, and *cores taken* is what the machine's host gave to others.
This table and the rest of this page were measured on 0.5.0 or earlier. On this release, full batches in memory carried 2.5 to 2.6 million a second.

| Load | Thousands a second | p50, ms | Worst p99 | Goal for it | Longest pause (goal 300) | Cores taken |
|---|---|---|---|---|---|---|
| Target | 995; 981; 941; 971; 914; 824 | 70; 100; 133; 69; 79; 98 | 365; 672; 4,325; 2,327; 5,112; 10,093 | 100: **not met** | 50; 71; 135; 131; 109; 159 | 1.0; 3.1; 4.2; 0.3; 3.9; 0.9 |
| With failover | 601; 598 | 71; 67 | 422; 479 | 600: met | 130; 194 | 0.5; 0.1 |
| Single transfers | 150; 150; 150 | 11; 10; 26 | 20; 44; 51 | 10: **not met** | 12; 33; 15 | 0.8; 0.0; 6.6 |
| Mixed sizes | 150; 149; 151 | 33; 31; 32 | 49; 53; 57 | 35: **not met** | 25; 27; 31 | 0.6; 0.1; 0.2 |
| Full batches | 1,798; 1,735; 1,714 | 68; 69; 70 | 137; 148; 158 | None | 53; 38; 45 | 0.1; 0.1; 0.1 |

| Load | Accounts | Traffic |
|---|---|---|
| Target | 10 million | A 4 s ramp, then a million entries a second for 20 s, in requests of 1 to 400. Three quarters of new payments are holds. Sites are 20 ms apart, and one is down |
| With failover | 10 million | That traffic at 600,000 a second on all six replicas, while the primary is frozen and then a site is cut off |
| Single transfers | 40 million | 60,000 a second for 3 s, then 150,000 for 12 s, in one site |
| Mixed sizes | 1 million | The same rates, in requests of 1 to 300, across three sites 10 ms apart |
| Full batches | 1 million | Eight clients each keep two requests of 8,000 in flight for 12 s |

All but the last have 900 banks, holds, and 4,000 to 5,000 reads a second. With mixed sizes, a server that only replicates and flushes has a p50 of 13 ms and a worst p99 of 22 to 25.
journal/results/ has the commands, and the same loads on earlier versions.

At a million entries a second, each replica uses about four and a half cores, and writes 150 MB a second. With a site down, every payment waits for the slowest of the other four.
If they get less than that, a backlog builds up, and waits reach seconds.

Offered twice its highest rate in full batches, the cluster kept 68% of it, or 88% on a new ledger, in one run each. The goal of 90% is **not met.** It recovered within two seconds.

sizing.md has the rate of an old ledger, and restart and rebuild times. comparison.md has TigerBeetle's speed.

### On separate machines

Six replicas had eight cores and a disk each, in three sites 20 ms apart, with TLS, an S3 archive, UETRs, 10 million accounts or more, and banks that followed their feeds.
Their network was tunnelled on those cores, and their hosts were shared, so speeds vary between runs. Each row is one run of `mendlog bench`, with no wrong answer.

| Entries a second | Banks | Fault | Answered | p50, ms | Worst p99 of ten seconds |
|---|---|---|---|---|---|
| A million | 900 | A site is down | All | 84 | 705 at the start, and then about 110 |
| A million | 900 | The primary's site fails and returns | 2.7% were shed | 224 | **Not met:** over 4 s for 40 s |
| 600,000 | 900 | The same | All | 89 | 926 |
| 231,000 | 9,000 | None | All | 94 | 2,834 |

A failover paused payments for 120 to 190 ms. With a site down, replicas used 3.5 to 4.1 cores, so give each eight. The primary sent up to 150 MB a second, which was as much as a bare connection carried.
The journal has every run.

### Members and feeds

These ran with TLS, three times each.

| Load or event | Measured | Goal |
|---|---|---|
| Two standbys replace a lost site, at 150,000 a second | 1.7 to 2.3 s, and no payment fails | 5 s: met |
| All six replicas are moved at that rate | About 6 s, with no pause above 27 ms | 300 ms: met |
| Two standbys on the same machine serve 100 feeds and 16,000 reads a second | Payments' p99 rises by 22 to 33% | 10%: **not met** |
| One replica takes a million entries a second, and serves 225 feeds | Feeds lag by 108 to 139 ms at p99. It uses 5.5 cores and 2 GiB | None |

### Bad links and slow machines

Three sites 10 ms apart on one machine, at 60,000 transfers a second, with BBR. Each case ran three times, with no wrong answer.

| Fault | Goal | Result | |
|---|---|---|---|
| A site down, a narrow link, and a pause of 2 s | Normal within 15 s | 2, 15 and 2 s after it | Met |
| 1% loss on every link, or with a site down | p99 of 200 ms | 45 to 54 ms | Met |
| A site down, and 40 Mbit/s | 65% of the load | 99% | Met |
| One lossy or narrow link | Twice the usual p99 | 1.0 to 1.2 times | Met |
| A scrub while a site is down | Worst second of 150 ms | 44 to 49 ms | Met |
| A distant primary | Replaced in 3 s | 1.5 s | Met |
| A primary that shares its core with eight busy loops | Replaced in 3 s | Not replaced; p50 of 72 to 75 ms | **Missed** |
| A cut link | Worst second of 300 ms | 251, 291, 541 ms | **Missed** |
| A failover that needs a restarted replica which is catching up | Pause of 500 ms | The whole catch-up: 3.7 s for 4.6 million entries | **Missed** |
| Failovers at one site, at the peak, with 40 million accounts | Pause of 100 ms | 120, 150, 343 ms | **Missed** |

### Restoring from a distant store

A ledger of 10 million accounts and 200 million other entries took **149 s (148 to 152) from the first command to a payment,** on six machines that were each 100 ms from the only store at 1 Gbit/s. That misses the goal of 72 s.
Each kept 5.8 GB with `--history recent`, and downloaded at most 1.05 times that. The link needs 46 s, and most of the rest is round trips.
These are three runs of `restore.py` on one 32-core machine, with the data in memory and the `medium` geometry.

### Instant payments

At 20,000 firm payments a second, with three sites 10 ms apart, **the payer knows the result within 85 ms at p99,** against a goal of 150.
That time covers the hold, the payee's feed, the payee's answer and the payer's feed. A cell has the median and range of three runs of 20 s.

| Attachments | p50, ms | p99 | The worst second's p99 |
|---|---|---|---|
| None | 57 (57 to 58) | 73 (72 to 73) | 80 (76 to 80) |
| 1,200 bytes on each hold, and 600 on each answer | 66 (65 to 67) | 84 (83 to 85) | 89 (88 to 91) |

Six replicas with TLS and no archive, and 30 banks, shared one 32-core machine. Each bank was beside a replica, and answered at once. `testing/scale/firm.py` runs this on a new ledger.

### Where a payment waits

These are means from one run of single transfers at 150,000 a second, on a quiet host and a build that was about 8% slower. Its p50 was 11 ms, against 1.9 for a server that only replicates and flushes. The goal of twice that is **not met.**

| Stage | ms |
|---|--:|
| Three durable writes: the log, the ack and the commit record | 3.3 |
| Waiting for the disk's turn, at the primary and the backups | 2.8 |
| Six messages between replicas | 2.2 |
| Reading the request and writing the answer | 1.6 |
| Applying | 0.9 |
| Reading clocks for holds and posts, averaged over all requests | 0.6 |

The six replicas shared one disk. With their data in memory, the p50 was 6.3 ms.

### Getting the best from it

- Give each replica its own disk. A stall of a shared one has taken the worst p99 to 1.7 s.
- Send many transfers in a request when you can. The Rust client merges concurrent payments for you.
- Keep one client and its connections for the life of your process.
- Across three sites, a payment takes one round trip through the primary's site. Through another it takes one and a half, or two while a site is down. A read takes one.
- A request that places an ordinary hold, or posts any hold, first waits for clocks. That costs one more round trip between sites if it enters at the primary's site,
  or if the primary's neighbour is down, and otherwise only one within a site. Send payments that must be quick in requests of their own.
- If writes are slow, follow the checklist.

### Measuring it yourself

```sh
cargo build --release
target/release/mendlog dev &      # six replicas, with their data in ./mendlog-data

# The peak in single transfers, and then full batches
target/release/mendlog bench --rate 150000 --clients 900 --accounts 40000000 --holds 0.3 --duration 60s
target/release/mendlog bench --batch 8000 --clients 8 --in-flight 2 --accounts 1000000 --duration 30s
```

clients.md explains the report. benchmarks/ has scripts for failover,
overload, feeds and capacity, and testing/gray/ for lossy links and slow machines.

## Sizing

What to give each replica. Every replica holds the whole ledger, so all six need the same.

| For 40 million accounts and 150,000 transfers a second | |
|---|---|
| Processor | Six replicas take about 12 cores together at this rate. Give each 8, to leave room for catch-up, statements and feeds |
| Memory | 32 GiB with an archive, at a daily mean of 60,000 a second. Without one, 8 GiB plus 3 GiB for each billion random IDs: 56 GiB for a full 2 TB disk, or 80 GiB if most transfers come in batches |
| Disk | An SSD with a file system of its own. The log grows by 20 MB a second at this rate. With an archive it levels off at about 760 GB; give it 2 TB |
| Network | The primary sends up to 570 Mbit/s (calculated). Allow at least 1 Gbit/s between sites. Across three sites, a million entries a second need about 2 Gbit/s from the primary (calculated) |

The largest log that has been measured had about 480 million entries. **Every figure for 2 TB is extrapolated.**
The measurements are at level 4, on 32-core virtual machines with one disk.

### Against the goals

| | Goal | Measured | |
|---|---|---|---|
| Restart with 42 million accounts | 4 s | 2.2 to 2.7 s | Met |
| The same with 20 million holds and 5.9 billion IDs | 12 s | 7.4 to 8.2 s with the holds. The IDs alone load in 7.6 s | Not run together. About 10 s, **extrapolated** from the bytes to read |
| Opening 400 million accounts | 120 s | 115 s | Met, in one run |
| Restart with them | 30 s | 12 s | Met, in one run |
| Transfers a second during their checkpoints | 2 million | 2.45 million, and 1.98 million in the slowest second | **Missed** by 1% in that second |
| Rebuilding a replica of 42 million accounts under load | 12 s | 10.3 s | Met, in one run |
| Payments' p99 meanwhile | Up by half | Doubled if three replicas share a disk, and up by a third if the new one does not | **Missed** on a shared disk |
| A replica's share of 9,000 banks with feeds | 1.5 times the p99 of 900, and a lag under 50 ms | 1.1 times, and 40 ms | Met |
| Cold look-ups a second | 15,000 | 8,000 to 9,600 | **Missed** |
| Cold statements a second | 2,500 | 310 to 380, or 2,300 to 2,800 with the statement index | **Missed** by default. With the index, met in two runs of three |
| Payments' p99 beside those reads | Up by a quarter | Up by 20% to 140% | **Missed** |
| 20 million holds due at once | 30 s | 23 s, with payments' p99 up from 39 to about 51 ms | Met, in one run |

### A billion accounts

This is for a billion accounts, 9,000 banks and 20 billion entries a day, which is a mean of 231,000 a second. It assumes an archive, and 24 hours each of history and ID window. **No ledger of this size has been run.**

| Each replica | Needs | From |
|---|---|---|
| Memory | 171 GiB with random IDs, or 124 GiB with version 7 IDs. Give it 256 or 192 GiB | **Extrapolated** from the budget, with 20 million holds open. 400 million accounts and 13 billion generated IDs were measured, separately |
| Disk | 2.8 TB for single transfers, or 2.1 TB for full batches. With 8 TB, a store can be down for two days | **Extrapolated** from the bytes for each transfer |
| Processor | 16 cores | **Extrapolated** from 150,000 a second. A sixth of the banks' feeds take about two, and 450 MB of memory |
| Network | Up to 870 Mbit/s from the primary at the mean, and 2 Gbit/s at a peak of a million a second | **Extrapolated** |
| Opening the accounts | About 5 minutes | **Extrapolated** from 115 s for 400 million |
| Restart | About 25 s, and up to 26 s more with random IDs | **Extrapolated** from 12 s for 400 million accounts, and 7.6 s for 5.9 billion IDs |
| Rebuild | About 4½ hours, and at most 12 | **Extrapolated** from 1.8 GB in 10.3 s, and from the lowest rate |
| Each store of the archive | 2.6 TB more a day, and up to 1.4 TB of base checkpoints | **Extrapolated** |
| A day's statement index, if wanted | 3 to 4 TB of disk, and 6 GiB of memory | **Extrapolated** from 32 million transfers |

### With an archive

With an archive, a replica stops growing once it holds `--keep` of history and one ID window. For 40 million accounts, single
transfers at a daily mean of 60,000 a second, and the default 24 hours of each:

| | Steady at | From |
|---|---|---|
| Disk | About 760 GB, or 250 GB with `--keep 0s` | **Extrapolated** from the bytes for each transfer, which make an epoch about 36 GB. It is 19 epochs, and room for base checkpoints and a compaction |
| Memory | With UETRs that are named by their dates about 19 GiB, and 38 GiB after a whole day at the peak. With version 7 IDs about 7 GiB. Undated IDs add up to 10 GB | **Extrapolated** from the budget, with 5.9 billion entries in the window |
| Restart | As with a full window, however old the ledger is | The index's loading was measured by itself |
| Each store | Grows by about 800 GB a day | **Extrapolated.** The history, and a base checkpoint for each epoch |
| Downloads from each store | About 2.4 TB a day, and 2 TB more for the scrub | **Extrapolated.** Each byte is read back three times before it is pruned. `--archive-scrub-rate` sets the scrub's share. Check what your provider charges for that |
| Requests to each store | About 30 a second beside uploads and downloads, and under 3 after a minute with no entry | Counted in the simulator. Each replica also lists a large archive once a second |

- **Nothing is deleted while any store is down.** So a replica deletes history before `--keep` is up, to keep room for `--outage-room`, which is ten hours.
  That room is twice the log of the past week's busiest ten hours, and of one more epoch. It is about 300 GB here, and 1 TB at 231,000 entries a second. A disk that is smaller than that and a checkpoint buys less time.
- Two things still grow, by calculation. The tables of clients take 36 bytes for each client in each epoch in which it was active, which is 2 GB a year for
  9,000 clients. The manifest takes under 1 MB a year.
- The ID window does not move until the sixth epoch, because the first large compactions wait for memory.

#### The soak test

`make soak` runs six replicas through 25 ID windows of 20 s, with two stores, 20,000 transfers a second and a fault in each window. It fails if
disk, memory or restart time in the last five windows is more than a tenth above the second five. It also retries the ledger's very first request
in every window, and ends by replaying the whole log.

Disk, memory and restart time over 25 ID windows

Memory is higher for some seconds
after each pause of the primary. The restart time is by the clock, so run the test on a quiet machine.

`make soak-uetrs` makes the same comparison for 900 banks that send 100 million payments with version 4 IDs, each named by its date, through 100 windows.
It also fails if a payment is refused or a repeat is paid. Its archive needs about 13 GB. It has not been run to its end.

### Memory

Budget **512 MiB, plus 128 bytes for each account and each open hold, plus 2.5 bytes for each entry in the ID window and each undated ID.** Without an archive,
that is every entry in the log. A version 7 ID that is sent within a minute of its date takes only 0.05 bytes once it is about an epoch old.
With over 1,024 banks on one replica, add 512 KiB for each of the rest.

| Accounts | Entries | Load | Peak resident memory | Budget |
|---|---|---|--:|--:|
| 10,000 | 30,000 | Idle | 62 to 67 MiB | 513 MiB |
| 1 million | 3 million | 60,000 single transfers a second | 384 to 406 MiB | 641 MiB |
| 1 million | 15 million | Full batches, 950,000 a second | 647 to **691 MiB** | 670 MiB |
| 42 million | About 80 million | Full batches at the highest rate | 4,933 to 4,989 MiB | 5,820 MiB |
| 42 million | About 90 million | The same, with 20 million holds open | 7,253 to 7,478 MiB | 8,280 MiB |
| 401 million | About 480 million | Full batches at the highest rate | 38,516 MiB | 50,550 MiB |

- Banks are refused as the window nears what this budget allows, or 10 billion entries if that is more.
  For a whole day of random IDs at the peak, give each replica 48 GiB.
- With few accounts at the highest rate, add 256 MiB.
- From level 6 the newest segments' hints take up to 100 MB of the 512 MiB at the highest rates (calculated).
- Merging an epoch's index can take up to 2 GB beyond the budget (calculated).
- A backup recomputes an index that every store has lost if it has 1 GiB to spare. Unless it has its own memory again as well, it answers no reads meanwhile.
- Count the most holds that are ever open, because their memory is kept for reuse. Limits bound that number.
- Leave a few GiB more for the kernel's page cache, in the container's limit too. Statements, look-ups, duplicate IDs and the inputs of merges
  are read through it. At the peak rate, each GiB keeps about a minute of history off the disk.

### Late checkpoints

`mendlog_checkpoint_age_seconds` says how long the oldest unfinished checkpoint has been due, and `MendlogCheckpointLate` fires above ten minutes. Until it is written, a restart replays more, and no new epoch is archived.
While `mendlog_disk_strained` is 1, a checkpoint is up to three segments late on purpose, which is a few seconds under the highest loads.
A checkpoint waits for the compactions that it lists, so check that replica's disk for slowness, damage or a lack of room. At level 5 it also waits for each merge of undated IDs, so raise the level.

### An old ledger

`testing/scale/aged.py` gives one replica a generated ID window, and measures its highest rate. These are three runs of 8 s each on an idle 32-core machine,
with batches of 8,000, a million accounts, no TLS, and every answer checked. The load is too short to merge an epoch, which an old ledger also does.

| IDs in the window | Million transfers a second | Median, of the young rate | The replica's memory |
|---|---|--:|--:|
| Young, random | 4.45, 4.26, 4.30 | | 0.9 GB |
| 13 billion, random | 4.32, 3.41, 3.75 | 87% | 31.4 to 32.1 GB |
| Young, version 7 | 4.11, 3.74, 3.67 | | 0.8 GB |
| 50 billion, version 7 | 4.66, 4.18, 4.29 | 115% | 3.3 to 3.6 GB |

Those ratios are good to about a tenth. History from below level 4 slows every payment until it has left the window.

Loading the index of 5.9 billion random IDs takes 7.6 s on 16 threads, from a disk that reads 2 GB/s. It then has 14.1 GB of memory.
That is one run of the example `aged_index`, without a replica's accounts or replay.

### Disk

| Bytes for each transfer | Log | Outcomes, feed index and receipts' tree | ID index | Total |
|---|--:|--:|--:|--:|
| In batches of 8,000, at 950,000 a second | 50 | 15 | 33 | **97** |
| Sent singly, 60,000 a second | 94 | 16 | 21 | **131** |

This is for the transfers of `mendlog bench`, with no reference, and account numbers up to a million, at level 5. From level 6 the log takes 4 to 17 bytes fewer. A reference adds its length. Each batch
is padded to a 4 KiB block, so a faster disk, which gets smaller batches, uses a little more. At very
low rates each transfer takes a whole block. The archive leaves the padding out above about 50 transfers a second: at 300, its log takes 112 bytes for each.

Also allow for:

- 1 or 2 more bytes for a date in milliseconds, or about 4 for one in nanoseconds;
- 2 or 3 bytes for each hold that closes within seconds, or about 20 for one that outlasts its segment of the log, and from level 6 the next three too;
- about 18 bytes for each account, and snapshots of about 20 bytes for each account in use, and as much again for each base checkpoint that the archive may need;
- up to 10 GB for the inputs of the largest compaction, or 5 GB from level 6 (calculated, not measured);
- the free-space reserve, 512 MiB by default. See a full disk.

A 2 TB disk holds about 15 billion single transfers with dates, or 20 billion in full batches. That is 3 days at 60,000 a second around
the clock, or 28 hours at 150,000.

#### The indexes from level 6

These bytes are for each entry of a two-step payment with a random ID, in the epochs that begin at level 6. They are calculated from the format.

| | Stays on the disk | Written | Read |
|---|--:|--:|--:|
| Outcomes, feed index and receipts' tree | 9, until it is pruned | 9 | |
| The ID index's whole keys | 17, for the ID window | 17 | |
| Its three merges, which begin after 8, 64 and 2,560 segments | 7, for the ID window | 21 | 9 |
| Ruling out a new ID, with 20 billion in the window | | | 8 to 14 |
| **All** | **33** | **47** | **17 to 23** |

So a full window of 20 billion IDs takes about 490 GB, whatever `--keep` is, and a rebuild or a restore copies that much. Version 7 IDs take a byte less, and need no reads to be ruled out.

### Cold reads

One replica with 32 million transfers took 25,000 payments a second. One bank flooded it with reads of history that was in no cache
(`testing/scale/storms.py reads`). Each cell has three runs of 4 or 5 s. The two columns are from different machines.

| | By default | With `--statement-index` |
|---|---|---|
| Look-ups of old IDs, a second | 8,000 to 9,600 | 7,500 to 10,000 |
| Payments' p99 meanwhile | Up by 23% to 50% | Up by 33% to 38% |
| Statements of 100 lines, a second | 310 to 380 | 2,300 to 2,800 |
| Payments' p99 meanwhile | Up by 100% to 140%, from 4.3 ms | Up by 20% to 51% |

Without the index, a look-up takes about four reads of the disk, and a statement up to 230. The first column's disk makes 86,000 a second.
Reads are held back as they slow commits, and a bank with a long backlog of them is refused. With 26,000 statements refused a second, the p99 was up by 70%.

Start a replica that serves many statements with, for example, `--statement-index 500GB`. It then keeps a copy of its newest history, sorted by account, in at most that much disk.
It is off by default, because it more than doubles what a transfer takes on the disk.

- A transfer takes 160 to 200 bytes there. Give it at least 500 GB for a busy ledger, since a file may take only an eighth of the room, and smaller files mean more reads.
- Add 1.8 MB of memory for each GB of the index, and 200 MB for building it (calculated).
- `mendlog_statement_index_entries` shows how much it covers. An idle replica indexed 400,000 to 500,000 transfers a second.
- Start without the flag, and the files are removed after the next checkpoint.

### Many banks

A replica's share of 9,000 banks is 1,500. With a connection and a feed for each, and 25,000 payments a second, the p99 was 4.5 to 5.0 ms. With 150 banks it was 4.2 and 4.4 ms, and once 15.9.
The feeds' lag had a p99 of 40 ms, and the replica took 450 MiB. These are three runs on an idle 32-core machine (`testing/scale/storms.py banks`).

On six separate machines, all 9,000 banks with their feeds sent 231,000 payments a second. Each replica then used 1.1 to 1.6 cores, and 3.0 to 3.8 GiB with 20 million accounts. That is one run.

### The end of the log

A log has 2^49 positions, which last 77 years at 20 billion entries a day. `MendlogLogHalfUsed` fires
half way. Shortly before the end, writes are refused with `RESOURCE_EXHAUSTED`, while reads and retries go on. The way on is to
open the same accounts in a new ledger, and carry their balances over.

### Restart and rebuild times

These are for level 4, on 32 cores. A restart is timed from a kill under full load to the first answer, with an empty page cache and a young ID window.

| | Time | `testing/scale/restart.py` |
|---|---|---|
| Restart with 42 million accounts | 2.2 to 2.7 s | `restart` |
| The same with 20 million holds | 7.4 to 8.2 s | `restart --holds 19.9e6` |
| Restart with 400 million accounts, a third of them used | 12 s, in 38 GiB | `restart --accounts 400e6 --transfers 60e6` |
| Opening those accounts | 115 s | The same |
| Restart with a billion accounts | About 25 s, in 95 GiB (extrapolated) | |
| Rebuilding an empty replica of 42 million accounts, under 150,000 transfers a second | 10.3 s | `rebuild --transfers 8e6` |

- A restart also reads the ID index's summaries, which are as large as their memory. For 14 GB, allow 8 s.
- A checkpoint is due about every 2 million entries, and a replica slows down if five are unwritten.
- A rebuild speeds up until commits slow down. It gets at least 64 MB/s, or 200 bytes for each new entry if that is more, so 2 TB take at most 9 hours. Reads are answered after the first fifth.
- `mendlog scrub` does the same from 16 MB/s, and stays there while a commit needs every replica that is up. Scrubbing 2 TB once a day takes 23 MB/s.

benchmarks/ has the commands to measure these on your own hardware.
