# Where the slowest hundredth of `target` waits

**The problem.** With [the chores paced](pacing-the-chores.md), `target` had a worst p99 of 101, 164 and 211 ms, against a goal of 100.

## The floor is two round trips, through either site

With a site down, a commit needs records from both sites. A site may record only once it has heard the other's acks.

| A request enters at | Its crossings, of 10 ms each |
|---|---|
| The primary's site | The question for the clocks, the answer, the batch, and the far site's acks and records |
| The other site | The request, the batch, the far site's acks, and the near site's records |

I had hoped to save the last crossing. But the near site would have to record a commit before it exists, which is [the false record](commit-path.md#two-rounds-on-every-disk-rejected).
The clocks' round trip [cannot go either](readings-with-requests.md#what-any-rule-must-pay). So the floor is 40 ms, and the protocol was left alone.

## The rest

Temporary probes timed each job, write and stage on a 32-core virtual machine that ran nothing else, with the peak cut to 11 s and without the audit's checks.
This is one run of the old code, through the primary.

| Stage, ms | Floor | Median | p99 |
|---|--:|--:|--:|
| The hold gate, and the wait for a batch | 20 | 24 | 30 |
| From sealing to the commit | 20 | 35 | 54 |
| Applying | 1 | 4 | 72, and 26 in another run |

The window and admission control held nothing up on a quiet host, even at the step to a million. Four things did:

- **Long apply jobs.** After any stall a job took up to 384 blocks, or 15 to 40 ms, and all its answers waited for its end. Jobs now end at 40 blocks while callers wait.
  More of them are queued, so that the thread still never waits for the loop.
- **The offload thread.** Half of the transfers come in messages of over 16 KiB. Each stopped its stream for two hand-overs, to and from a thread of low priority that waited twice as long as it ran.
  The busiest client sends over 300 such messages a second. The earlier probes began after this point, which is one reason why they looked better than the audit.
- **The memtable's growth.** The first segment of transfers follows segments of accounts, which have few keys. Its table doubled at 786,000 keys, and applying stopped for about 30 ms in every run.
  A table now goes from 256 KiB straight to 8 MiB. That costs a quiet ledger up to 24 MiB.
- **A segment's end.** Most of the other slow spells began there, even with the data in memory. Five chores start to compute at once on each replica, and their allowances count only bytes.

## The first options

All were switches in one binary. Brackets mark the runs in which the host took half a core or more.

| | p50 / worst p99, ms |
|---|---|
| As it was | 67 / 103, 67 / 103, (95 / 512) |
| Messages of up to 64 KiB decoded in place | 64 / 97, (78 / 152) |
| **That, with apply jobs of 64 blocks** | 63 / 85, (83 / 130) |
| Those, and no return of memory to the system | 64 / 88, 64 / 92, (68 / 104) |
| Those three, and clocks asked for thrice as often, with batches sealed at 1,000 transfers | 61 / 82, 63 / 89 |
| Those three, with no raised priorities | 63 / 88 |
| Those three, with no zeros ahead of the log | 62 / 92 |
| Those three, with sockets polled half as often | 63 / 97 |
| Those three, with the data in memory | 58 / 85 |

Only the first two changes were kept. Smaller batches may gain a millisecond, and cost the loop 8% more.

**Wrong guess: page faults.** Returning memory takes 60 to 150 ms every 4 s, and doubles the faults. Stopping it showed no gain.
**Wrong guess: the disk.** It is 6 ms of the median, and no more than that of the tail.

## The second sitting

The same load ran on 976e67a4 without probes, and on the new code with them. The host took 0.2 cores at most, except in the bracketed run.
One more run of the new code wrote no figures. It was probably interrupted before its load had ended, but its output was not kept.

| | p50 / worst p99, ms | The applying thread is busy | Longest apply job, ms |
|---|---|---|--:|
| 976e67a4 | 61 / 90, 66 / 121 | 55%, 59% | 42 to 58, in the first sitting |
| **The new code** | 63 / 91, 61 / 90, (70 / 104) | 59%, 56%, 59% | 11 to 14 |
| With chores that take turns to compute (e3938d78) | 61 / 86, 64 / 92 | 56%, 58% | 11, 12 |
| With those turns, and without [early claims](early-claims.md) | 61 / 98, 65 / 96 | 60%, 62% | 12, 10 |

**So the worst p99 is about 90 ms on a quiet host, and not the 80 that I aimed for.** The turns gained nothing that shows, and were taken out. `target-failover` passed its one run, at 406 ms.

**Processor time hardly moved:** 4.1 to 4.2 cores a replica, before and after. The probes' own cost is in the second figure. With probes on both sides, in different sittings, it went from 4.4 to 4.2.
These smaller changes were not timed apart. Their figures are from quick profiles.

| Change | What it removed |
|---|---|
| Changed balances are copied 64 at a time | One load, which waited for earlier writes, had a quarter of the ledger's samples in full batches. The copying now has a seventh |
| New holds' slots are prefetched in the bursts | A lone prefetch had 4% of the applying thread |
| Packing skips replaced balances and closed holds, annotations are sorted by radix, and long numbers are encoded by the word | Background threads went from about 1.2 cores to 1.1 |

The two uses of `unsafe` that [gained nothing measurable](short-of-cores.md#processor-time) are gone.

## What is left

- The worst moment of most runs is the last, when the two dead replicas restart on the same machine. Those 60 ms are over half of the slowest hundredth of the last ten seconds. I did not tune for that.
- Now and then one replica applies at half speed for 100 to 200 ms, with no long job and no wait for a lock. I suspect a shared physical core. At 56% busy, that is enough to fall behind.
- The profile is flat. A replica is woken 20,000 times a second, and its largest single function, SHA-256, is 4%.
