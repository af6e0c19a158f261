# Figures from before level 4

These were measured at earlier [levels](../../docs/design/upgrades.md#levels). Below level 3 a commit took [one flush fewer](../../docs/design/protocol.md#recording-a-commit),
so expect longer waits than those rows show. Each ledger was new, and ran on one machine unless its row says otherwise. *The peak* is 150,000 transfers a second.

| Load or event | Measured | Level |
|---|---|---|
| The peak in single transfers, with 40 million accounts | p50 10 to 11 ms; worst p99 19, 21 and 532 ms. The answers were not checked | 3 |
| The highest rate of single transfers | 351,000 a second with TLS, and 412,000 without | Below 3 |
| Full batches, with 40 million accounts | 0.7 to 1.2 million a second | Below 3 |
| Full batches on six 4-core machines, without receipts | 1.3 to 2.3 million a second | Below 3 |
| The peak in mixed sizes, on six 4-core machines in three sites | Typical p99 35 to 37 ms: 1.7 times that of a server that only replicates and flushes. The goal of 1.5 is **not met** | Below 3 |
| 900 banks follow their feeds at the peak, with TLS | Feeds lag by 38 to 39 ms at p99, within the goal of 50 | Below 3 |
| The primary dies at the peak | The longest pause in five failures was 77 to 334 ms | Below 3 |
| The primary's whole site is lost, on separate machines | The rate held, and the longest wait was about 0.5 s (1.3 s on busy hosts) | Below 3 |
| A backup freezes, or its disk is slow | No measurable change | Below 3 |
| The primary's disk is slow | The primary is replaced in about 1.1 s | Below 3 |
| A rolling restart | Writes pause for 70 to 190 ms | Below 3 |
| All replicas stop for 5 s at the peak | p99 is under 100 ms again within 3 s after service resumes | Below 3 |
| Twice the highest rate is offered | The cluster keeps its highest rate in batches, and 80% of it in single transfers (one run). The excess gets `RESOURCE_EXHAUSTED` | Below 3 |
| One bank floods with requests of 10,000 | A small bank's p99 rises by about 30 ms in a typical second, and 40 to 70 in the worst. The goal of 20 ms is **not met** | Below 3 |
