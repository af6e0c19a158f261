# Flow control, attacks and seeds, 2 January 2027

The timings are of 239fc83, with six replicas and the load on one 32-core virtual machine (AMD EPYC) and one disk. Two later
commits changed the product, each to end a rare stall that the simulator found, and they were not timed. The outside audit
checked every answer of its workloads, and every promise held. Each list has all the runs of that commit, in order.

## Flow control

| | Target | Measured | |
|---|---|---|---|
| `mixed`: worst ten seconds' p99 | 40 ms | 29, 27, 28 | Met |
| `headroom`: 600,000 a second | 150 ms | 55, 55, 49 | Met |
| `files`: 600,000 a second | 150 ms | 43, 45, 53 | Met |
| `outage`: every second's p99 under 100 ms | From 5 s after the first answer | From about 2 s, in all three | Met |
| Twenty fresh draws | All meet their limits | 18 did | **Missed** |
| 900 followers with TLS: lag at p99; processor; cut-offs | 50 ms; 1.25 times; none | 37, 35, 33; 1.14, 1.22, 1.13; none | Met |
| A flood of 10,000s: its rate beside a small bank | 70% | 86, 80, 70% of 1.4 to 1.7 million a second | Met |
| The small bank's worst second's p99 rises by | 20 ms | 47, 44, 41 (the median second's: 28, 28, 33) | **Missed** |
| Payments' worst p99 without and with 3,000 statements a second | At most doubles | 13 and 14; 21 and 13; 11 and **62** | Met twice |
| Twice the best rate, in batches, each load on a new cluster | Keeps 90% | 103, 101, 114% | Met |

- The runs for statements, followers, floods and overload lasted 6 to 15 s. The statements' load was `peak` with 4 million accounts.
  During the run with 62 ms the host took 8.9 cores away.
- Draws 983780863 (696 ms against 100) and 293604335 (215 against 190) each had one pause of about 110 ms. Earlier builds had a similar
  pause in `headroom`, while the primary waited for commits and not for applying. Its cause is not known. Builds ran at the lowest priority
  beside some of the draws.
- Twice the best rate in single transfers, with the replicas on five cores, kept 80% in one run of an earlier build. It was not repeated.
- **Six machines** in three sites 10 ms apart, one run each, at cffb32d: `mixed` had a median second's p99 of 35 ms against the reference
  server's 25 (1.42 times; the target is 1.5). Twice the peak was served, with a worst p99 of 52 ms.
- **In the simulator,** 150 of 160 runs (40 scenarios) met their requirements, so `make flow-control` fails. Seven missed the limit on modest
  banks' p99 under overload, two kept 89 to 90% of the best rate, and one flood kept 67%. None refused a modest bank or shared unfairly.
- `peak` with 4 million accounts had a p50 of 5.1 to 6.1 ms, a median second's p99 of 10 to 12 ms, and 75 to 79 µs of processor for a transfer.
  The reference server had 1.8 ms, 2.9 ms and 23 µs, in one run on an earlier occasion.

## Attacks

One run of `make attacks`, with the data in memory: 29 attacks by eight banks or by strangers, and five floods against the limits.

| | Limit | Worst of all rows |
|---|---|---|
| A replica's peak memory | 1 GiB | 665 MiB (`hold_flood`) |
| The honest bank's p99 | 50 ms | 28 ms (`unread_answers`) |
| Its failed calls | None | None |
| Its holds' lateness | 1 s | 58 ms |

The metrics named every bank that attacked. The benchmark still reported two rows as failed, because the bank was refused for other reasons than
those it expects: `stalled_connections` (`memory_quota`) and `health_watches` (`http2_abuse`).

## Random seeds

Every batch was of fresh seeds, with six replicas. About 56% take the cross-site commit path, and 20% use the shipped timeouts.

| Commit | Seeds | Failed | Cause |
|---|--:|--:|---|
| bb67edd | 80,000 | 1 | A stray slot of another replica's record stopped a start |
| cffb32d | 64,000 | 3 | The test's deadline for followers that limit their calls was wrong |
| 239fc83 | 300,000 | 2 | A full replication window was never freed; a replica waited for a checkpoint that it could not take |
| 9ecb377 | 300,000 | 1 | Failing reads made a replica's own record look like a stray |
| The fix for that | 300,000 | 1 | The durability checker took an abandoned slot for the last flushed record |
| b9b314a | 300,000 | 0 | |
