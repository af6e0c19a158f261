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
