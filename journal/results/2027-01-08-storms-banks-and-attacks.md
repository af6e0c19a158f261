# Cold reads, 9,000 banks, expiries, rebuilds and attacks

Two sittings on an idle 32-core virtual machine (AMD EPYC) with one disk. *First* is 7d217eaa with temporary switches, and without link-time optimization. *Second* is 0f14b97f.
**They were not alternated, and ran on different machines.** Every run is here. A p99 is that of the median second, in ms, unless it says otherwise.

## Cold reads

`testing/scale/storms.py reads`, with and without `--index 20GB`. One replica has 200,000 accounts and 32 million transfers, and takes 25,000 payments a second. A storm lasts 5 s, and every answer is checked.
In the first sitting the operator read without TLS. In the second, a bank did with TLS.

| First sitting | A second | Device reads a second | Payments' p99 |
|---|--:|--:|--:|
| No reads | | | 4.0 to 5.1 |
| Look-ups, under the old controller | 9,257 | 36,600 | 8.6 |
| Look-ups with 3, 6, 10 and 20 jobs | 4,733; 8,587; 12,156; 17,778 | 21,700; 35,000; 45,900; 62,700 | 6.3; 6.3; 9.0; 30.5 |
| Look-ups by 4,000 readers, with 23,462 refused a second | 10,608 | 45,400 | 29.8 |
| Statements, no index | 228 | 52,600 | 9.5 |
| Statements with the index, under the old controller | 3,939 | 37,800 | 7.2 |
| The same, offered 2,500 | 2,496 | 34,000 | 6.1 |
| The same with 1, 2 and 4 jobs | 981; 1,813; 2,886 | 8,300; 15,300; 23,600 | 4.2; 4.7; 5.0 |
| The same by 4,000 readers, with 18,871 refused a second | 3,808 | 37,100 | 8.6 |

| Second sitting | A second | Payments' p99 | Over the mean of the quiet runs before and after |
|---|---|---|---|
| No reads, with the index | | 7.3, 6.5, 5.3, 4.5 | |
| Look-ups | 9,967; 8,958; 7,498 | 9.4, 7.8, 6.8 | 37%, 33%, 38% |
| Statements | 2,296; 2,764; 2,639 | 9.6, 7.1, 7.4 | 40%, 20%, 51% |
| Look-ups by 4,000 readers, with 9,272 refused a second | 8,395 | 6.3 | 39% over the run before |
| Statements by 4,000 readers, with 26,052 refused a second | 2,893 | 7.7 | 70% over the run before |
| No reads, without the index | | 3.9, 4.6 | |
| Look-ups | 7,283; 6,772 | 5.2, 6.1 | 35% and 30% over the run before |
| Statements | 260 | 8.0 | 73% over the run before |

**Statements reach 2,500 a second with the index, in two runs of three. Look-ups miss 15,000. Neither keeps the p99 within a quarter.**
The index took 60 s to build and had 158 bytes a transfer in the first sitting. In the second it took 80 s and had 201, probably because the operator's entries now name their author.

## Banks

`testing/scale/storms.py banks`, first sitting, in turns. One replica has a sixth of the banks and of the peak. These p99s are of whole runs of 7 s.

| Banks on it | Payments' p99 | Feeds' lag at p99 | MiB |
|---|---|---|---|
| 150 | 4.19, 4.22, 4.19 | 37.9, 37.9, 37.9 | 286 to 297 |
| 1,500 | 5.31, 4.96, 4.89 | 39.2, 39.7, 39.4 | 437 to 453 |

That is 1.17 to 1.27 times, **which meets the goal** with no change. Six replicas with all 9,000 were not run.
In one quick run each, the Python client followed the whole log at 25,000, 150,000 and 500,000 entries a second. Its lag had a p99 of 7, 9 and 35 ms, on 0.2, 0.4 and 0.8 cores.

## Expiries

`testing/scale/apply.py expiry`. In the first sitting, 10 million holds took 15.2 s, with payments' p99 near 73. In the second, 20 million took **27.1 and 31.1 s,** with it near 55 and 58.
The slower run lost 3.4 s of processor time to its host. [expiry-queues.md](../expiry-queues.md#longer-turns) has the changes.

## Rebuilding

`testing/scale/restart.py rebuild --transfers 8e6`, one run each. **The goal of 12 s is not met.**

| | First answer, s | Whole, s | p99 before | Meanwhile | Worst second |
|---|--:|--:|--:|--:|--:|
| First sitting | 13.0 | 13.0 | 8.4 | 14.2 | 17.5 |
| The same, made to fetch a checkpoint | 8.6 | 18.6 | 7.6 | 11.7 | 56.8 |
| Second sitting | 12.3 | 12.3 | 8.2 | 17.5 | 21.8 |
| The same, with the new replica's data in memory (`--new-disk`) | 12.6 | 12.6 | 7.8 | 10.5 | 17.0 |

This benchmark never measured a state transfer. Its log is under twice the size of its checkpoint, so the replica pulls the log in 3.5 s and replays 50 million entries on one thread.
The earlier suspect, the controller's baseline, plays no part. Most of the rise in p99 comes from three replicas sharing one device.
Fetching the checkpoint answers sooner, but is whole later, so the rule was left. A second search for each new account's ID is a fifth of the replay. Skipping it safely needs a search of the banks instead, so I dropped that untimed.

## Attacks

Quick runs on a very busy machine, with the data in memory. At f6ab511d on 8 cores, every row of `make attacks` passed but four. Those ran again at 0f14b97f on 20 cores.

| Row | 8 cores: p99, MiB | 20 cores |
|---|---|---|
| `hold_flood` | **141,** 839 | 42, 751 |
| `expiry_flood` | **60,** 803 | 41, 770 |
| `expiry_flood_by_the_operator` | **86,** 1,022 | 45, 908 |
| `abandoned_archive_searches` | **Never began.** Its one store no longer lets a replica prune, so its set-up got `--prune-with-one-store` | 19, 205 |

The slow seconds were those in which the holds were placed. I take six replicas on 8 cores to be short of processors, but other changes landed in between, and the margin on 20 is small.

## Sizes

One replica at 0f14b97f had a million accounts of 900 banks, and random IDs. `mendlog_stored_bytes` grew by 83 bytes a transfer over 11 million in batches of 8,000, with a peak of 786 MiB at 930,000 a second.
It grew by 106 over 2.1 million single transfers at 60,000 a second, with 411 MiB. That leaves out the tables since the last checkpoint, so both sizes are low, and the documents keep 85 and 128.
