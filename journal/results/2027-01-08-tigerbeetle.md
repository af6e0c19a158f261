# Beside TigerBeetle

On ten cores with the data in memory, fb932584 made 2.8 times as many transfers a second as TigerBeetle with full batches and ordered IDs, 8.6 times with random IDs, and 4.1 times with small batches.
The runs alternated, and TigerBeetle's stalls were off. The rest of the machine had a load of 17 to 68, and the host took two cores during the first run.

| Load | TigerBeetle, thousands a second | Its p99, ms | mendlog | Its p99 |
|---|---|---|---|---|
| Batches of 8,189, two clients, ordered IDs | 250, 273, 310 | 124, 116, 106 | 729, 773, 841 | 42, 39, 32 |
| The same with random IDs, and 1.5 million transfers for TigerBeetle | 89, 106, 77 | 322, 263, 354 | 767, 852, 716 | 33, 34, 39 |
| Batches of 100, eight clients | 45, 51, 42 | 71, 63, 69 | 178, 229, 182 | 9, 7, 10 |

In one more run each, TigerBeetle made 60,000 a second in batches of 100 from 32 clients, and 267,000 in full batches from four.
The sections after the method have the earlier runs, on a far busier machine.

## Method

Both ran on ten reserved cores of a busy 32-core virtual machine (AMD EPYC), with six replicas and the load on those cores, over loopback and without TLS. The idle machine that gave our other figures had no way to get TigerBeetle.
TigerBeetle was a release build of its source at 0.18.2 (aea893f0), with Zig 0.16.0. Each run had a new cluster, and each system had its own load generator, in a closed loop, with 10,000 evenly used accounts.
`mendlog bench` found every outcome and balance right. TigerBeetle's `--validate` was not used.

These settings favour TigerBeetle:

- **The data was in memory** (tmpfs). With six replicas on the one disk, TigerBeetle wrote 415 MB a second for 114,000 transfers a second, in one run on unreserved cores. So these figures include no real flush.
- **The ledger was small:** 2 million transfers with full batches, and 200,000 with small ones, with `--cache-grid=1GiB`. mendlog ran for 5 s, and had no archive.
- **`--no-history`, `--query-count=0` and `--id-order=sequential`.** mendlog had version 7 IDs, and kept its statements' links.
- **Two clients for full batches,** which suited TigerBeetle better than eight. mendlog's load was not tuned, and ten cores are few for six of its replicas.
- **From the second pairs on, no stalls:** `--experimental --commit-stall-probability=0/100 --commit-stall-lag-min=2000`. By default its primary pauses so that backups keep up.

mendlog's load was `mendlog bench --accounts 10000 --account-skew 0 --duration 5s`, with `--batch 8189 --clients 2` or `--batch 100 --clients 8`.

## Earlier runs on reserved cores

The load average and the disk's traffic are the whole machine's. 976e67a4 was built without link-time optimization, and fb932584 with it.

| Load | System | Transfers a second | p50, ms | p99, ms | Load average | Disk writes, MB/s |
|---|---|--:|--:|--:|--:|--:|
| Batches of 8,189, two clients | TigerBeetle, unpaired | 226,558 | 66 | 144 | 147 | 19 |
| | TigerBeetle | 198,242 | 63 | 170 | 225 | 14 |
| | mendlog 976e67a4 | 744,158 | 21 | 37 | 216 | 4 |
| | TigerBeetle, no stalls | 144,343 | 93 | 350 | 91 | 81 |
| | mendlog fb932584 | 461,283 | 33 | 88 | 91 | 13 |
| The same, eight clients | TigerBeetle, unpaired | 181,055 | 314 | 903 | 172 | 25 |
| Batches of 100, eight clients | TigerBeetle | 16,130 | 42 | 134 | 250 | 6 |
| | mendlog 976e67a4 | 156,055 | 4.9 | 9.8 | 266 | 1 |
| | TigerBeetle, no stalls | 39,751 | 9 | 88 | 88 | 10 |
| | mendlog fb932584 | 147,093 | 4.9 | 15 | 90 | 16 |

Both systems were slower in the second pair of full batches, when the machine was short of memory. That cause is a guess, and these runs cannot compare mendlog's two commits.
One more run of TigerBeetle, with batches of 100 and 16 clients, was cut off by the time limit on the cores.

## Runs on unreserved cores

These served to choose TigerBeetle's settings, at load averages of 45 to 80.

| Batch, clients | Default | No random stalls | No stalls at all |
|---|--:|--:|--:|
| 100, 8 | 16,842 | 24,807 | 34,459 |
| 100, 2 | | 23,174 | |
| 8,189, 2 | | 144,035 | |
| 8,189, 4 | | 173,346 | 158,755 |

The only pair with random IDs shared eight cores at a load average of over 300, and shows nothing: TigerBeetle had not finished after 50 s, and mendlog made 107,856 a second.
