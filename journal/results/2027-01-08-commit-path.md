# The commit path, and the designs that were not chosen

**Across three sites the p50 fell from 42 to 33 ms. In one site no change can be told from the noise.** A transfer takes 9% more processor time in one site, and 20% more across three.
The goals, 2.0 and 1.75 times the floor, are missed. The floor was not run here, but its earlier 1.9 and 12.5 ms would make these about 5.9 and 2.6 times.
[commit-path.md](../commit-path.md) has the decisions.

## Method

f64d62ca against 01131df2 with [commit-path.patch](../commit-path.patch), alternately, three times each, on a 32-core virtual machine (AMD EPYC) that ran nothing else.
Its host was busy: its processors waited 3 to 53 s in a run, and `peak` follows that. The loads are the audit's, cut to a million accounts, with 1 s at 60,000 a second and
9 s at 150,000. The patch's switches read the clock often, and it records each wait, so some of the extra processor time is its own.

| | f64d62ca | 01131df2 |
|---|---|---|
| `peak`: p50, ms | 11.7, 16.1, 10.1 | 11.1, 9.9, 13.6 |
| p99 | 19.5, 31.0, 16.6 | 18.9, 16.6, 23.6 |
| µs a transfer | 74.6, 74.2, 71.4 | 81.4, 78.9, 81.2 |
| `mixed`: p50, ms | 43.0, 42.0, 42.5 | 32.8, 31.2, 33.3 |
| p99 | 52.7, 51.2, 135.2 | 58.4, 46.6, 50.7 |
| µs a transfer | 54.2, 52.1, 51.2 | 62.8, 59.3, 62.4 |

## Each variant by itself

In three more runs of each load, all replicas changed variant every half second. A figure is the p50 of a write's wait at its frontend, in ms, as the median of three or four turns.
Differences under 10% in `peak` are noise.

| Switch | Variant | `peak` | `mixed` |
|---|---|---|---|
| `base` | As shipped | 11.2, 8.6, 13.0 | 29.9, 28.2, 30.3 |
| `nocount` | Backups do not count | | 39.3, 39.0, 40.4 |
| `noown` | The fourth ack is no record | 11.7, 8.6, 12.5 | |
| `five` | Five synchronous writes | 10.5, 9.0, 14.3 | |
| `share+slots` | Backups count and answer in one site too | 12.5, 7.9, 12.3 | |
| `eager` | Sealing does not wait for the primary's superblock | 11.8, 8.3, 12.6 | |
| `nostamp` | The stamp is not flushed (unsafe) | 10.0, 7.9, 13.7 | |
| `overlap` | The log and the superblock are written at once (unsafe) | 12.1, 9.2, 14.3 | 29.3, 27.1, 30.4 |
| `flushes` | Two rounds: record what four have flushed (unsafe) | 10.4, 7.5, 11.9 | 28.2, 27.0, 28.7 |
| `norecords` | No records (unsafe) | 8.4, 6.2, 9.9 | 23.1, 22.2, 22.3 |

`norecords` still sends the records' messages, so it may understate that design a little.
