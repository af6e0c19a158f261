# Thirty minutes of faults at the peak, 2 January 2027

Someone who wrote none of the code ran commit `c27f948c` on separate machines, in three runs of ten minutes on fresh ledgers. Each run was made once.

- **In runs 1 and 2 all eleven verdicts held,** over 92 million entries each. Their restores from the archive alone lost 0.13 s and 0.40 s, of the 2 s allowed.
- **Run 3 has no complete verdict.** Its check was still running when our time on the machines ran out, and it was not restored. The checks that did finish found no wrong answer.
- **The first check of every run failed,** because the replicas could not serve archived history. That is [a real weakness](#abandoned-searches-block-all-reads-of-old-history). The verdicts above needed a restart of the replicas.

## Set-up

Each run had six virtual machines with 4 cores in three sites 10 ms apart, one with 8 cores for the load, and one with 6 for the archive. The runs went side by side.
Traffic passed through tunnels that use the machines' processors, and many machines were saturated, so times are only a guide. The replicas had `--geometry small`, `--keep 10s` and
`--id-window 30s,1000`. Replicas and clients used TLS. The archive was two buckets of a small S3 server that was written for these runs, kept its objects in memory, and spoke plain HTTP.

Each run offered 150,000 transfers a second:

- 10,000 from [the black-box checker](../../testing/black-box/README.md), from 300 clients as the operator. It also called as three banks, and made its reads, controls and calls for receipts.
- 60,000 single transfers from `mendlog bench`, with the certificates of 300 banks, of which 100 followed their feeds.
- 50,000 in requests of 20, and 30,000 in requests of 2,000, as the operator. A fifth of the payments in singles and twenties were holds. `bench` had a deadline of 90 s.

## Faults

| | Run 1 | Run 2 | Run 3 |
|---|---:|---:|---:|
| `--io` | `uring` | `uring` | `thread` |
| Upgrade from `c1951b7` in the first 100 s, and the level raised | 1 | 0 | 0 |
| Machine destroyed, and replaced within a minute | 0 | 1 | 1 |
| Power cuts of one replica; of a site; of all six | 1; 3; 3 | 1; 3; 3 | 1; 3; 3 |
| Primary killed; primary paused | 2; 1 | 3; 2 | 3; 2 |
| Partitions: a site; a site in one direction; three against three | 2; 1; 1 | 2; 1; 1 | 2; 1; 1 |
| Disk emptied; old disk; old disk after a power cut of all six | 1; 1; 1 | 1; 1; 1 | 1; 1; 1 |
| Full disks, for 7 to 10 s: one; three | 1; 1 | 1; 1 | 1; 1 |
| Twenty sectors damaged on each of the six | 3 | 3 | 3 |
| One store hung; both hung, for 12 to 15 s | 3; 2 | 3; 2 | 3; 2 |
| One store lied for 12 s: dropped what it accepted; garbled reads; hid everything | 2; 2; 2 | 2; 2; 2 | 2; 2; 2 |
| That store lost everything; had twenty objects damaged | 1; 2 | 1; 2 | 1; 2 |

Replacing the machines delayed the schedule by 95 s, so its last part was shortened to end with the load. The table has the faults that were really made.

## Results

| | Run 1 | Run 2 | Run 3 |
|---|---:|---:|---:|
| Entries in the log, after 605 s | 91,923,974 | 91,822,199 | 91,769,129 |
| Transfers of `bench` answered in 600 s. None was unanswered or had a wrong outcome | 84,246,590 | 84,035,243 | 84,127,485 |
| Entries that the followers got and checked | 42,025,962 | 42,022,191 | 42,019,443 |
| Waits for single transfers: median; longest | 36 ms; 9.0 s | 40 ms; 8.5 s | 34 ms; 9.4 s |
| Longest pause in writes, while three disks were full for 7 s | 6.8 s | 6.8 s | 7.1 s |
| Longest pause after a power cut of all six, of which 2 s were without power | 3.0 s | 3.1 s | 3.2 s |
| Longest part of a pause that no fault excuses | 0.7 s | 0.8 s | 1.0 s |
| Longest wait for a call at a responsive replica | 4.0 s | 4.0 s | 4.0 s |
| Operations that Porcupine accepted | 179,285 | 167,693 | 180,869 |
| Disks that passed `mendlog verify` | 6 | 6 | 6 |
| `mendlog archive verify --replay` of the whole log, on the sound store | Passed | Passed | Passed |
| The checker's acknowledged items found at their positions | 6,439,170 | 6,607,108 | No verdict |
| Reads compared with the model | 643,402 | 600,892 | No verdict |
| Answers to retries compared | 25,317 | 24,621 | No verdict |
| Expiries judged in real time | 662,379 | 688,205 | No verdict |
| Receipts compared with the log | 17,261 | 22,720 | No verdict |
| *durable, ordered, linearizable, once, convergent, rules, expiry, answered, serving, receipts, levels* | **All held** | **All held** | See below |
| Restore from the archive alone: time lost; positions lost | 0.13 s; 23,591 | 0.40 s; 63,432 | Not made |
| The restore's verdicts, *restored* and *receipts* | **Held** | **Held** | |
| Time to restore all six | 24 s | 14 s | |

In run 3, the first check gave the verdicts that need no replay of the log: *linearizable*, *convergent*, *answered* and *serving* held. It says little about the other seven.

For each restore the same load ran for about 20 s more. Then all six replicas were killed at once, and their disks were erased.

No replica died by itself. In run 1 the old binary refused to start after the raise, and left the directory unchanged.

## Abandoned searches block all reads of old history

At its end, `bench` looks up a sample of its transfers, 500 IDs to a call. Here those had left the ID window, so each call searched about 180 archived epochs. That took
too long. All nine `bench` programs tried again for 90 s, and then exited with 5, so their closing checks are incomplete.

The checker began to read the log meanwhile. All six replicas answered `UNAVAILABLE`, although both stores were up. The checker tries each replica once, so **it reported *durable* as broken in all
three runs,** having replayed 1.7 million entries at most. A second check, after `bench` had exited, failed in the same way in runs 1 and 2, and we stopped it in run 3. Two minutes after `bench` had exited, the stores were still serving 15,000 to 20,000 reads a
second. That stopped when the replicas were restarted, and the log could then be read. The verdicts in the table are from a third check, with the same checker, records and ledgers.

The cause is in `crates/replica/src/request/queries.rs`. A replica has eight jobs for reads of the archive, and only banks are limited to a share of them. A job that has begun is not stopped when its caller
leaves, and each retry starts another. [pruning.md](../../docs/design/archive.md#pruning) says that such a job can run for minutes, and `UNAVAILABLE` is a documented answer. But one operator's
retries made all archived history unreadable for minutes. **This is not fixed in this commit.**

## A build without flushes

These runs had the same machines and load, for 40 s, with two power cuts of all six. The two patched builds were made from `7dc0136d`.

| Build | Result |
|---|---|
| `no-flush.patch` and `buffered.patch` | **Failed, as it must:** *durable*, *convergent*, *answered* and *receipts* broke. It refused writes with `DATA_LOSS` |
| `buffered.patch` alone | All eleven verdicts held, over 5,727,145 entries |
| `c27f948c`, with `--io thread` | All eleven verdicts held, over 5,765,758 entries |

## Not covered

- **Whether direct writes are flushed.** These power cuts drop unflushed buffered writes, but keep direct ones, and never tear a 4 KiB block. Only the buffered build above tests the log's flushes.
- Wrong clocks, slow disks, lost or reordered packets, several old disks at once, and an entry with no intact copy.
- A restore with surviving disks, a rollback of the upgrade, the standard geometry, 40 million accounts, and a real S3 service.
- `blackbox tamper` was not run on these records. [PROMISES.md](../../testing/black-box/PROMISES.md) lists what the checker never checks.
- An earlier attempt at these runs, on an earlier commit, was lost in a shutdown of our own machine before its verdicts were read.
