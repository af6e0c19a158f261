# Restarts, rebuilds and the archive's size at level 4

bd276b04 against df0db62b, alternately, on an otherwise idle machine with 32 cores and 128 GB. df0db62b also has the faster applying and index, so the rates are not the checkpoints' gain alone.
Loading times and replay lengths are.

```sh
testing/scale/restart.py restart --transfers 20e6 --seconds 5
testing/scale/restart.py restart --holds 19.9e6 --transfers 10e6 --seconds 5
testing/scale/restart.py restart --accounts 400e6 --transfers 60e6 --seconds 6
testing/scale/restart.py rebuild --transfers 8e6 --seconds 22
```

One replica takes full batches as fast as it can, among accounts drawn evenly. It is killed near its longest replay, and its files are dropped from the page cache. The host may still have cached them.

| | 42 million accounts, before | After | With 19.9 million holds | 401 million accounts |
|---|--:|--:|--:|--:|
| Opening the accounts, s | 18.6, 18.9, 18.8 | 10.1, 10.6, 11.0 | | 112 |
| Slowest second, million transfers | 1.62, 1.16, 1.11 | 3.01, 2.88, 2.65 | 2.86 | 2.06 |
| Longest replay seen, million entries | 38.9, 31.0, 30.4 | 6.3, 5.7, 6.4 | 6.2 | 10.4 |
| Replayed, million entries | 29.0, 31.0, 30.5 | 4.3, 5.2, 5.9 | 3.6 | 9.4 |
| Loading, s | 8.0, 6.8, 6.3 | 1.1, 1.3, 1.2 | 6.6 | 8.5 |
| **Kill to first answer, s** | 23.1, 23.4, 24.0 | **2.3, 2.9, 2.8** | **8.1** | **12.3** |
| Peak memory, MiB | 5,168 | 4,994 | 7,527 | 38,588 |

The longest replay would add at most 0.9 s to any of the new figures. Loading accounts is at the roofline. Holds load on one thread, and in a profile nearly half the samples were first touches of memory.
At 401 million, only a third of the accounts had been used, and the snapshots' writer was about as slow as applying, which is why the replay was at its bound. No run had an old index.

## Goals that were missed

**Rebuilding** one of three replicas under 150,000 transfers a second took 12.5 s for 1.8 GB. The p99 went from 8.3 to 17.2 ms, against a goal of half as much again. All three shared one disk, but in a quick run with
the data in memory the p99 doubled too. The cause was not found. One suspect is that a new replica learns its baseline of latency only once its transfer has begun.

**A failover that needs a replica which is catching up** (`failover --replicas 6 --accounts 8e6 --transfers 2e6 --seconds 12`). These are single quick runs on 12 cores of a busy machine, 1.3 to 1.5 million entries behind.
The longest wait was 1.19 s with one pull at a time and 0.92 s with four, in memory, and 1.34 s with four on the disk. Of that last, 0.66 s was from the new view until the replica counted.
It still grows with the lag, up to twice the size of a checkpoint. Skipping to a checkpoint would not help a replica that has restarted, which must fetch all of it before it counts.
With three replicas, the two that were left did not resume before the load's deadline. That was not traced, but fits the rule that such a cluster needs three witnesses unless a majority did not restart.

**Memory.** In quick runs of the audit's `bulk` for 10 s, a replica's peak was 774 MiB, against 499 at bd276b04 and a budget of 664. By calculation, the lists of changes and their sorting are 100 to 200 MiB of that.
Packing them several times in each segment would cut it.

## Quick runs

| Change | Before | After |
|---|---|---|
| Scrubs stay at 16 MB/s with none to spare (`testing/gray/run.py … site-down-scrub`) | Worst p99 of 520 ms, on an earlier commit | 94 ms |
| Packed log objects (`archive --rate 300 --seconds 12`) | About 3 KB an entry, at bd276b04 | 112 bytes. No epoch ended: by calculation, its tables add about 80, and a base checkpoint of 40 million used accounts about 100 |
| The first writer of snapshots, at 3 million a second | | It took as long as the interval, so the replay sat at its bound of 9 million, and a restart took 4.2 to 5.6 s |
| A second task that merges ahead, and 8 MiB for each flush when late | 9 million | 6.4 million, above. They were not measured apart |
| New holds earn no merging | 240 MB for each snapshot while 20 million were opened | Not measured by itself |

Compressing log objects with a library would save a little more than packing, but one bad bit would spoil the rest of the object, and splicing needs damage to stay local.
For wider positions, a thirteenth byte in leaves of its own was chosen over a wider record, since no segment below 2⁴⁵ then changes.
