# Changes of members, and exports, under load

## Members

7ae21f0d on an idle 32-core virtual machine (AMD EPYC), with TLS, an archive and 150,000 single transfers a second. The founders shared one disk, and the standbys had their data in memory.
`mendlog bench` checked every answer, balance and feed. The host took at most 0.3 cores. The command was `benchmarks/members.py SCENARIO`, and each list has all three runs.

| Scenario | Figure | Runs | Goal |
|---|---|---|---|
| `lost-site` | Seating two standbys, s | 1.65, 2.25, 2.21 | 5: met |
| | Failed payments, through two more deaths and the site's return | 0, 0, 0 | Met |
| | Longest pause, ms | 79, 88, 183 | |
| `move-all` | Moving all six, s | 6.0, 6.1, 6.2 | |
| | Failed payments; fewest whole copies | 0 and 6 in each | Met |
| | Longest pause, ms | 27, 24, 20 | 300: met |
| | Longest wait, ms | 268, 301, 205 | |
| `reads` | Payments' p99 with no reads, ms, twice in each run | 15.0, 16.2; 17.5, 14.7; 15.9, 15.2 | |
| | With 100 feeds and 16,000 reads a second on two standbys | 20.0, 21.4, 18.9 | Within a tenth: **missed,** by 22 to 33% |
| | With the same on the voters | 25.0, 28.0, 24.7 | |

The standbys, the voters and the load shared the 32 cores, and each linearizable read still asks voters for its position. Those two causes were not told apart.

## Exports

`FILL=8s benchmarks/export.sh` on 976e67a4, which flushes as it writes. These are the ranges of three runs, in which the host took about two cores.

| | Range | Goal |
|---|---|---|
| Parquet, seconds for a million entries | 1.04 to 1.12 | 1: missed. It was 0.80 to 0.92 on a quiet host, with one flush at the end |
| CSV | 1.27 to 1.47 | 1: missed |
| The p99 of 50,000 payments a second, ms | 19 to 24 | |
| The same beside exports, on the replicas' machine and disk | 31 to 41 | No slower: missed |
