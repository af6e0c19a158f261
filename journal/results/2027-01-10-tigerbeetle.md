# Beside TigerBeetle, on a real disk

On one disk, ab0a1ee8 made 2.5 times as many transfers a second as TigerBeetle 0.18.2 (aea893f0) in full batches with ordered IDs, and 7.8 times with random IDs.
`benchmarks/tigerbeetle.py` ran them in turn, with [the earlier settings](2027-01-08-tigerbeetle.md#method), on a virtual machine with 32 AMD EPYC cores that ran nothing else. Every run is here.

| Load | Data | TigerBeetle's transfers | TigerBeetle, thousands a second | Its p99, ms | mendlog | Its p99 |
|---|---|--:|---|---|---|---|
| Batches of 8,189, two clients, ordered IDs | Disk | 1 million | 307, 295, 293 | 121, 150, 129 | 749, 729, 719 | 33, 32, 32 |
| The same with random IDs | Disk | 1 million | 87, 114, 95 | 350, 259, 340 | 672, 743, 800 | 42, 32, 30 |
| Batches of 8,189, two clients, ordered IDs | Memory | 2 million | 170, 359, 330 | 265, 94, 87 | 766, 831, 829 | 34, 28, 30 |
| The same with random IDs | Memory | 1.5 million | 101, 87, 106 | 300, 316, 271 | 807, 806, 830 | 29, 31, 30 |
| Batches of 100, eight clients, ordered IDs | Memory | 200,000 | 40, 45, 41 | 91, 73, 84 | 220, 228, 236 | 7, 6, 6 |

**These are short runs.** mendlog ran for 3 s, and TigerBeetle for 3 to 17, so neither reached its larger merges. The disk hardly slowed either, which I had not expected of TigerBeetle.
The machine was mostly idle: with two clients and one request each, both rates are the batch over its latency. So mendlog is no faster here than it was on ten cores before this round's work, although its highest rate has risen.
