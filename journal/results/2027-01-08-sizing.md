# Sizing, measured again

Every run is here. Unless a section says otherwise, they are from an otherwise idle 32-core virtual machine (AMD EPYC, 128 GiB, one disk), with `cargo build --release`. Every answer was checked.

## First sitting: 976e67a4

```sh
testing/scale/aged.py random:0 random:13e9 version-7:0 version-7:50e9 '--load=--batch=8000 --clients=16 --accounts=1000000 --duration=8s'
testing/scale/restart.py restart --transfers 20e6 --seconds 5
testing/scale/restart.py restart --holds 19.9e6 --transfers 10e6 --seconds 5
testing/scale/storms.py banks --seconds 7
```

Those four ran three times. The host kept the processors waiting for 41, 11 and 1 s in all, of about 2,800 s used each time.

| | First | Second | Third |
|---|--:|--:|--:|
| Million transfers a second: young, random IDs | 4.45 | 4.26 | 4.30 |
| With 13 billion random IDs | 4.32 | 3.41 | 3.75 |
| Young, version 7 | 4.11 | 3.74 | 3.67 |
| With 50 billion of version 7 | 4.66 | 4.18 | 4.29 |
| GB resident, in the same order | 0.91, 31.4, 0.76, 3.56 | 0.93, 32.1, 0.81, 3.32 | 0.91, 31.5, 0.77, 3.52 |
| 42 million accounts: opening, s | 10.9 | 11.5 | 11.9 |
| Slowest second, million transfers | 2.70 | 2.53 | 2.59 |
| Restart, s; of which loading | 2.46; 1.14 | 2.73; 1.32 | 2.18; 1.22 |
| Million entries replayed; the most seen | 4.4; 4.8 | 4.1; 5.7 | 2.6; 5.6 |
| Peak MiB | 4,933 | 4,989 | 4,973 |
| With 19.9 million holds: restart, s; of which loading | 8.17; 6.72 | 8.23; 6.74 | 7.37; 6.37 |
| Million entries replayed; the most seen | 4.8; 5.3 | 4.5; 4.9 | 2.9; 5.4 |
| Peak MiB | 7,478 | 7,253 | 7,418 |
| 150 banks: payments' p99, ms; feeds' lag at p99; MiB | **15.87;** 42.5; 294 | 4.35; 37.6; 286 | 4.19; 37.4; 289 |
| 1,500 banks | 5.02; 39.2; 436 | 4.96; 39.7; 451 | 4.54; 39.4; 446 |

The aged random window kept 87% of the young median, where [an earlier sitting](../aged-index.md) had 97%. I did not look for the cause. The young runs with version 7 were slower than the aged ones.
Each came straight after a run that freed 32 GB, so I suspect the order, and would not trust these ratios to better than a tenth.

These ran once each.

| Command | Result |
|---|---|
| `restart.py restart --accounts 400e6 --transfers 60e6 --seconds 6` | Opening took **126.5 s.** The slowest second had **1.98 million** transfers, and the median 2.45. The restart took 11.75 s, of which 8.45 were loading. It replayed 8.3 million entries, of at most 10.4. 38,516 MiB |
| `restart.py rebuild --transfers 8e6 --seconds 20` | **12.27 s** for 1,827 MB. The p99 went from 9.1 to **15.1 ms,** and was 21 to 29 in the four seconds of pulling the log |
| `aged_index DIR random:5.9e9 summaries` | Loaded in 7.55 s, into 14.13 GB |
| `capacity.py costs --replicas 3 --seconds 30` | 60,000 single transfers a second took 131.2 bytes each: 94.2 of log, 15.7 of segment tables and 21.3 of runs. The peaks were 384 to 406 MiB |
| The same with `--batch 8000 --rate 1000000 --seconds 15` | 950,000 a second took 97.2 bytes each: 49.7, 14.7 and 32.8. The last probably includes a merge's inputs. The peaks were 647, 664 and **691 MiB,** against a budget of 670 |
| `capacity.py idle --seconds 3` | 62 to 67 MiB, 1.2% to 2.9% of a core, and 76 MiB of disk |
| `capacity.py history`, and `holds` | No result: my time limit stopped the first after 50 s, and the second never began |

With `fio`, that disk made 14,800, 43,000, 66,600 and 88,400 random reads of 4 KiB a second at depths of 1, 4, 8 and 64. It made 92,400 of 16 KiB, 37,400 of 64 KiB and 1,910 of 1 MiB.

## Second sitting: 976e67a4 against add01280

`testing/scale/storms.py reads none look-ups statements --seconds 4`, alternately, with default settings. A p99 is that of the median second, in ms.
The host kept the processors waiting for 11 and 34 s during the first two new runs and what followed them, and for under 3 s in the others.

| | 976e67a4 | add01280 |
|---|---|---|
| Payments' p99 alone | 4.0, 4.8, 3.8 | 4.3, 4.3, 4.3 |
| Look-ups a second | 9,120; 9,592; 8,043 | 6,944; 8,336; 8,752 |
| KB read for each | 22, 22, 23 | 57, 55, 55 |
| Payments' p99 meanwhile | 6.0, 5.9, 5.5 | 7.0, 6.6, 6.5 |
| Statements a second | 263, 275, 283 | 311, 383, 376 |
| MB read for each | 1.2, 1.2, 1.2 | 2.8, 2.6, 2.7 |
| Payments' p50; p99 meanwhile | 3.4, 3.6, 3.4; 8.2, 7.3, 8.4 | 5.5, 4.7, 4.8; 10.2, 9.4, 8.5 |

The change to look-ups was then [taken back](../storms-of-reads.md#the-third-attempt), and that was not timed. The manual has the left column's look-ups and the right column's statements.

These ran once each, on add01280. It also has other changes since 976e67a4, so no gain here is one change's alone.

| Command | Result |
|---|---|
| `restart.py rebuild --transfers 8e6 --seconds 14` | 10.34 s for 1,829 MB. The p99 went from 7.6 to **15.1 ms,** and to 33.5 in the worst second |
| `restart.py restart --accounts 400e6 --transfers 0 --rounds 0` | Opening took 114.6 s |
| `apply.py expiry --due-in 32 --seconds 35` | 20 million took 22.8 s. Payments' p99 was 45 to 63 ms meanwhile, and 39 afterwards |

The first two are bound by the thread that opens accounts. In its profile, a first search for each ID was a fifth of the time, half of that in the lock's atomic instructions.
The operator's accounts now need one search, because the record, and with it the bank's row, is made only once the ID is known to be new. Nothing was changed for expiries.
The log is pulled with no budget, which makes the rebuild's worst seconds. Pacing it would delay the moment at which the replica counts in quorums, so I left it.

The audit's loads had a million accounts and 10 s at their top rates, once each, with and without `MENDLOG_STATEMENT_INDEX=500GB`. The host disturbed `peak`.

| | Without | With |
|---|---|---|
| `target`: transfers a second at the top rate | 984,965 | 987,577 |
| p50; the median second's p99; p99 | 62.5; 84.0; 93.2 | 66.6; 90.1; 94.2 |
| `peak`: the same | 13.4; 22.8; 25.9 | 12.4; 22.5; 25.1 |

## Attacks

`make attacks`' four tests, on 12 cores of a very busy machine, without link-time optimization. The table's clusters had their data in memory, and that of `hostile.py` was on the shared disk.
Figures are an honest bank's p99 in ms, against a limit of 50.

| | 976e67a4, whole | The same, one row | With [one large request at a time](../hold-floods.md#one-large-request-at-a-time), two rows | The same, whole |
|---|---|---|---|---|
| `hold_flood` | **122** | **61** | 32 | 32 |
| `expiry_flood_by_the_operator` | **72** | | 35 | 35 |
| The other 40 rows, and two other tests | Passed | | | Passed |
| `hostile.py`'s `holds` | **400,** and 103 with no attack | | | **99** |

**So `make attacks` has still not passed whole.** Two traced runs of that last row gave 192 on the shared disk and 53 in memory. Its honest bank has one connection and a call every 20 ms, so its calls queue
whenever they take over 20 ms on average. On the disk they did, while holds were placed and expired together. In memory they mostly took 3 to 25 ms, and three lone stalls set the p99.

That fix was later narrowed, to spare narrow links. At fb932584 only 6 cores were free, and on them `hold_flood`, `expiry_flood` and `expiry_flood_by_the_operator` **failed, with 80, 71 and 127.**
No other commit ran on 6 cores, so that does not show whether the fix still works on 12.

## The soak test

On 6 or 8 cores of the same machine, with the data in memory. Each cell compares the second five windows with the last five, and may rise by a tenth.

| | Disk, MiB | Memory, MiB | Restart, ms | Its processor time, ms |
|---|---|---|---|---|
| 976e67a4 | **115 to 128** | **188 to 208** | 177 to 187 | **270 to 300** |
| With no fix yet, to sample its memory | **114 to 130** | 198 to 216 | 192 to 200 | 260 to 280 |
| With [B107](../bugs/B107.md) fixed, and [a change to the allocator](../allocator.md#handing-over-on-busy-threads-too) that was not kept | 113 to 114 | 203 to 214 | 219 to 224 | **280 to 340** |
| fb932584, which passed | 114 to 115 | 204 to 212 | 216 to 181 | 220 to 200 |

A restart's processor time grew with the archive. In a profile at 117 epochs, a third of it was the first survey of each store, whose calls list a thousand objects each. Routine surveys now begin 3 s after a start.
Smaller pages would have needed more calls to a real store. Nothing was fixed for memory, whose rise was 4% to 11% in these runs, so it may fail again.

## Taken out of the manual

These were measured before level 4, or before its speed work, and not again.

- Four cores sustained 150,000 transfers a second on one replica, and the primary then sent 430 Mbit/s. One epoch took 37.5 GB.
- A log of 401 million entries took 33 GB, and 1,287 to 1,413 MiB with a million accounts. [The rest of that table](2027-01-01-capacity.md#memory) and the bytes by kind are there too.
- Compacting an epoch's index took about 540 MiB more. The first such compaction waits for five epochs of entries, so by calculation that fitted the budget unless the ID window was shorter.
- A million accounts at 1.1 million transfers a second took 774 MiB, against a budget of 664.
