# Faults under load, 1 January 2027

Runs of the black-box checker (then called the witness) against [the guarantees](../../docs/guarantees.md), newest first.

## The last run

Since [the whole check](#the-whole-check), the replica has changed in [how large reads wait](../large-reads.md), [how long it waits for stalling peers](../stalls.md) and
[which readings of their clocks it trusts](../cluster-clock.md#a-pause-that-a-step-back-hid). After each change, someone who had not written it ran the witness again, on one machine.

| | Clusters; faults | Acknowledged entries found | Reads compared | Operations through Porcupine | Longest pause in writes; with four free of faults | Runs that failed |
|---|---:|---:|---:|---:|---:|---:|
| `07ae153` | 10; 337 | 17 million | 590,000 | 281,000 | 13.8 s; 5.1 s | **4** |
| `dacadfa` | 4; 140 | 9.4 million | 187,000 | 86,000 | 8.1 s; 2.1 s | none |
| Five commits, `bc1841c` to `4401d77` | 30; 1,134 | 47 million | 1.1 million | 385,000 | 20.7 s; 4.5 s | **10** |
| `a5e3aa8`, the present code | 6; 237 | 8.0 million | 202,000 | 65,000 | 15.7 s; 2.6 s | **2** |

**None gave a wrong answer or lost an entry.** Of the first four failures, two were not the replica's doing: frozen replicas died of a SIGHUP, most likely from their shell, and one of the checker's own lies broke no promise, and has been replaced.

**All the others are the same two schedules,** at 150,000 a second on 16 cores that 18 threads of the simulator were also using. At first the cluster kept changing its primary there, closing reads were refused, and the witness
called *convergent* broken. That is mended, and all nine verdicts have held in the last twelve such runs. But they still fail: the cluster serves a fifth of what is offered, and `bench` cannot learn every outcome, so it leaves its balances unchecked.
At the same load on 24 cores it always learned them all. It shed or timed out 0 to 6% of its transfers when those cores were its own, and 13 and 44% when the simulator shared them for a time.

The witness never suspends a monotonic clock. It was the simulator that found holds expiring early after such a pause, in three seeds of 200,000. On the present code 100,000 fresh seeds pass.

## The whole check

It ran on `edf1d87`. Fifteen clusters suffered 1,511 faults, each was checked to its end, and **no promise broke**.

**It ran on one machine**, in [the witness's lab](../../testing/black-box/README.md). Each replica had its own network namespace, clock and ext4 image, and the images were in memory.
A power cut there drops all that the file system has not flushed. But it cannot show what a real disk does with its cache or a half-written sector, nor a real network, a reboot, or clocks that drift.
Only [earlier commits](#earlier-runs-on-separate-machines) have run on separate machines, so the present rule for [time](../../docs/design/time.md) and the latest changes to the client have not.

At full load, 120,000 transfers a second were singles from 900 clients of `mendlog bench`, and 30,000 came from the witness's 900, in requests of mixed sizes. The slower clusters had the witness's alone.
Faults of machines and of the network were drawn apart, and overlapped. Up to five clusters and the simulator shared 32 cores, which was too few: the load average was mostly 60 to 80.

| | Each fault in turn | At random, full load | At random | Two wrong clocks |
|---|---:|---:|---:|---:|
| Transfers offered a second | 150,000, but 3,000 for many wrong clocks | 150,000 | 6,000 | 2,000 or 3,000 |
| Clusters (with sites 10 ms apart; with rosters; with TLS) | 3 (2; 2; 0) | 5 (4; 5; 1) | 4 (2; 2; 1) | 3 (1; 0; 0) |
| Minutes of faults, added over the clusters | 6 | 19 | 41 | 12 |
| **Faults, each counted once however many it struck** | 60 | 443 | 811 | 197 |
| Power cuts of all six (of those, with two left down) | 4 (3) | 18 (1) | 40 (23) | 27 (27) |
| Power cuts of the primary, another, a site or three | 2 | 49 | 86 | 8 |
| Killed; frozen | 3; 3 | 15; 18 | 46; 38 | 5; 10 |
| Partitions (of those, one-way) | 15 (9) | 101 (77) | 242 (152) | 64 (18) |
| Spells of missing three peers, 70 ms at a time | 3 | 33 | 49 | 0 |
| Delay, loss, reordering and repetition; a choked link | 3; 3 | 29; 26 | 41; 38 | 0 |
| Disks hung or throttled; full | 6; 3 | 50; 12 | 73; 27 | 0 |
| Two clocks set wrong, by up to an hour; any number, by up to 30 s | 3; 3 | 26; 0 | 33; 4 | 83; 0 |
| Disk wiped; old copy put back | 3; 3 | 19; 20 | 30; 32 | 0 |
| Twenty sectors damaged on each of the six | 3 | 27 | 32 | 0 |
| **Checked** | | | | |
| Acknowledged entries found at their positions | 15 million | 40 million | 16 million | 2.1 million |
| Entries replayed through the model, those of `bench` included | 68 million | 188 million | 20 million | 2.7 million |
| Reads compared with the model | 195,000 | 428,000 | 982,000 | 196,000 |
| Of those, begun within 2 ms of news from another replica | 53,000 | 136,000 | 304,000 | 54,000 |
| Answers to retries compared | 154,000 | 342,000 | 263,000 | 61,000 |
| Operations that Porcupine accepted | 71,000 | 112,000 | 471,000 | 103,000 |
| Expiries judged in real time; of those, early by over 50 ms | 1,379,000; 0 | 3,606,000; 0 | 1,329,000; 0 | 256,000; 0 |
| Longest wait for a call, at a replica that was responsive | 4.1 s | 4.1 s | 4.4 s | 4.2 s |
| Longest pause in writes | 8.4 s | 9.3 s | 33 s | 24 s |
| Longest part of a pause in which four were free of faults | 5.1 s | 3.0 s | 5.6 s | 1.8 s |
| The same for holds alone, unless the time could be in doubt | 3.5 s | 3.0 s | 5.6 s | 2.0 s |
| Disks given to `mendlog verify` at the end; of those, damaged | 18; 0 | 30; 0 | 24; 0 | 18; 0 |
| Replicas that died by themselves; **promises broken** | none | none | none | none |

**What was found.** No wrong answer, no lost transfer, and no early expiry with two clocks wrong. But:

- *Four do not serve at once.* Of 336 pauses of over a second, 17 went on for more than 2 s with four replicas free of faults. The three longest began with a power cut of all six, and include the start.
  No time is promised, and the witness allows 10 s.
- *Many wrong clocks.* In the two clusters where any clock might jump, 7,123 of 440,000 expiries were early in real time, as the limits above allow. They are left out of the table.
- *Without spare processors, faults back to back outrun the recovery.* `bench` never saw a wrong answer, learned every outcome and checked every balance. But on the crowded machine it lost up to 14% of its transfers to
  its deadline of 40 s. We ran one schedule twice more with less beside it, and it lost none. The other schedules were not repeated. Each run offered 24 to 31 million:

  | Faults | Beside it | Shed | Failed | Longest wait |
  |---|---|---:|---:|---:|
  | Of machines, in turn, ending with three starts of four whose time could be in doubt | Three clusters and the simulator | 1,993,000 | 2,321,000 | 101 s |
  | Of the network, in turn | The same | 275,000 | 50,000 | 42 s |
  | At random, near, with TLS | The same | 615,000 | 202,000 | 49 s |
  | At random, 10 ms apart, with pairs cut off for up to 18 s | Two clusters and the simulator | 1,301,000 | 1,123,000 | 63 s |
  | At random, 10 ms apart | Three clusters and the simulator | 830,000 | 1,506,000 | 82 s |
  | The same draws | The simulator, for two minutes of the four | 0 | 0 | 17 s |
  | The same draws | No other load on its 24 cores | 0 | 0 | 11 s |

**The check has teeth.** With its flushes removed, `edf1d87` lost entries on all six within a minute of power cuts, and gave `DATA_LOSS` from then on. The checker caught each of 30 lies that were told in a sound record, and on `dacadfa` each of 31.
On one schedule of two wrong clocks, `20e6129` expired 2,124 holds early in two minutes, and `edf1d87` none.

**What was not done.** The longest log had 39 million entries, and the largest ledger 800,000 accounts. With TLS, every client was the operator. Within one cluster the two wrong clocks were always the same two, and the right ones agreed exactly.
No run went beyond the limits above, by destroying every copy of an entry or rolling back two disks: those are left to the tests named.

## Earlier runs, on separate machines

Each cluster was six virtual machines with 4 cores in three sites, 2 to 10 ms apart, and a seventh that offered 150,000 transfers a second. The faults were of much the same kinds, and machines were replaced by empty ones too.

| | `20e6129`, in turn | `20e6129`, at random | `2000cd4`, in turn | `2000cd4`, at random |
|---|---:|---:|---:|---:|
| Clusters; of those, checked to the end | 7; 7 | 7; 7 | 1; 1 | 6; **2** |
| Minutes of faults, added over the clusters | 32 | 31 | 5 | 30, of which 10 were checked |
| Power cuts of all six; of a replica, in all | 35; 231 | 49; 330 | 5; 33 | 30; 198 |
| Sectors damaged | 1,831 | 3,362 | 231 | 2,896 |
| Acknowledged transfers found at their positions | 205 million | 198 million | 45 million | 55 million |
| Operations that Porcupine accepted | 437,000 | 320,000 | 63,000 | 77,000 |
| Longest pause in writes | 6.2 s | 9.8 s | 6.0 s | 6.6 s |
| **Promises broken** | **none** | **expiry, in one cluster** | **none** | **none, in those two** |

Machine time ran out, and four clusters were stopped while their logs were being read back. One had time to call *durable* broken, since "no replica serves the log" from where we had stopped them.
No run had a wrong answer, a lost transfer, a replica that died by itself, or a disk that failed `verify`. They found:

- *Holds expired early, with only two wrong clocks.* On `20e6129`, two replicas were an hour slow and a one-way partition silenced two others. The log's time stood still, and leapt at the heal, and 7,170 holds expired early
  in real time. With that case dealt alone, `20e6129` expired 59,412 early, and `2000cd4` none of 1.2 million. A primary that had just started could still be misled, until `9d1a37b`. See [the journal](../cluster-clock.md).
- *A roster lost everywhere is slow to make again.* The pause of 9.8 s followed the loss of one roster block on all six, and a power cut. That forces a replay from the first entry, so it grows with the log.
- *A backlog outlived its storm.* On `20e6129`, `bench` shed nothing and waited 17 s at most. Under harsher faults on `2000cd4`, three of them shed 1%, 5% and 11%. Two waited up to 161 s, had 1.1 million transfers fail, and never learned the
  outcomes of 244,000. The largest client fell a whole deadline behind, then sent payments too late to be answered, and resolved them too slowly: 161 s is four deadlines. The client is mended, and the limit on one stream that
  probably held it back is raised. See [the journal](../backlog.md).

Two broken builds of `20e6129` ran there too, in two clusters each, and all four failed. Without flushes, entries were lost on all six. With `rule-12-a-read-forgets-the-shared-ack`, there were 224 and 276 stale reads, and Porcupine refused.
Three clusters of the sound build held while their `spent-` files were deleted.
