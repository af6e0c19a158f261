# Holds and reads between sites, and storms of reads

An idle machine with 32 cores and one disk. Both builds are fe3e0de7, without link-time optimization. In *off*, the gate ignores the frontend's bound, reads go only to the primary,
look-ups share the queue of point reads, and the page cache has no budget for clusters. The builds ran alternately, three times each. Each cell has the three runs in order.

## Between sites

The audit's `target`, cut to 20,000 accounts, 30 banks, 500 reads a second, and 50,000 transfers a second for 8 s. Sites are 20 ms apart, and one is down. Every run passed the audit's checks.

| ms | Off | On |
|---|---|---|
| Payments' p50 | 51, 50, 51 | 50, 50, 52 |
| Payments' p99 | 75, 74, 76 | 57, 57, 61 |
| Reads' p99 | 52, 52, 52 | 29, 29, 30 |

## Storms

One replica with 200,000 accounts and 32 million transfers takes 25,000 single payments a second. For 5 s, 256 calls at a time ask for random old IDs, or for statements of 100 lines.
The replica's files are dropped from the page cache every 0.3 s, so the reads stay cold. A p99 is that of the median second. The third run of *on* lost 9 s of processor time to its host.

| | Off | On |
|---|---|---|
| Payments' p99 alone, ms | 5.6, 5.1, 5.2 | 6.5, 5.2, 5.3 |
| Look-ups a second | 6,133, 6,108, 6,255 | 14,188, 15,099, 11,116 |
| KB read for each | 173, 174, 173 | 18, 18, 20 |
| Payments' p99 meanwhile, ms | 9.2, 9.4, 9.3 | 12.3, 11.9, 14.8 |
| Statements a second | 302, 348, 407 | 284, 326, 243 |
| MB read for each | 4.2, 3.9, 3.5 | 0.9, 0.9, 1.0 |
| Payments' p99 meanwhile, ms | 12.4, 13.5, 12.8 | 10.1, 11.8, 10.0 |

Look-ups got [a stricter controller](../storms-of-reads.md) after these runs.
