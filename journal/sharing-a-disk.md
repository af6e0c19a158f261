# Sharing a disk with the chores

**The problem.** At the peak most seconds had a p99 of 8 or 9 ms, and every fourth 16, with now and then 50 or 350. With
the data in memory every second had 7. So it was the disk, and I traced each request that the kernel gave the device.

Figures are from a 32-core virtual machine (Intel Xeon) with six replicas and the outside audit's load at 150,000 a second.
Other work often took up to six cores. They are single runs, unless they say *in turns*, which [peak-latency.md](peak-latency.md#comparing-on-a-noisy-machine) explains.

## What the device is

It does one thing at a time, in about 15 µs and 0.3 µs a kilobyte. In a second with no chores, all six replicas gave it:

| | A second | Share of its time |
|---|---|---|
| Appends, and the zeros ahead of them | 3,300 | 17% |
| The record's twins | 6,650 | 17% |
| Inodes, which ext4 without a journal writes at a flush once the time of change has moved | 1,900 | 6% |
| Flushes | 4,500 | 16% |
| Reads, nearly all of the index, for duplicate IDs | 4,900, rising to 10,000 as the log grows | 19% and up |

The shares count the wait for an idle device too, so they are a little high. Still, it is far from idle, and a commit
makes five or six trips to it one after another. I had taken it for a matter of megabytes, and it is one of requests.

## Discards

The long stalls were discards, even of half a megabyte: one took 91 ms, and the reads behind it 50 to 70. Cutting files back in
small steps had made them rarer and no shorter.

| A spent file is | |
|---|---|
| Cut back a megabyte at a time (until 54fa93b) | The above |
| Renamed, zeroed with `FALLOC_FL_ZERO_RANGE`, and reused | No better, with seconds of 40 to 55 ms. I had expected zeroing to change only the file's map. On this kernel it discards |
| **Renamed, and written over** | The slowest request in 11 s of checkpointing took 1.6 ms. Two other traces still had a burst, of up to 19 and 14 ms, with no large discard |

Old bytes are harmless, as every block names its place. But a volume that is fetched out of order would find them in its gaps, and
read each twice to be sure, so only one that is begun at its first block takes a spent file. The price is space: spent files
may take up to an eighth of the free room, and a reused file is never shortened. Two to four discards a second of one block remain,
from the file system's own trees. Allocating each segment whole beforehand did not stop them, and was not kept.

## Chores in small pieces

A step of a chore wrote its megabyte as fast as it could, on all six at once. It is now spread over half the time that its
budget allows ([since deleted](write-path.md#pacing-inside-a-job-was-deleted)). Pieces of 32, 64 and 128 KiB could not be told apart by p99, but those of 64 took 22% of the
device during a snapshot, so it is 128. With the reuse above, the slowest appends fell from 3 ms at p99 to about 2.

A snapshot of 40 million accounts is most of all the new bytes: 270 MB/s from six replicas. In one run that took the device's reads from
0.15 ms to 1.3, and p99 to 50. It is now spread over 6 million entries and not 3.5. What that costs a restart is in [restart.md](restart.md).

Later, [rosters](rosters.md) took most of those bytes away, and the worst seconds became the merges'. Chapters and merges shared one allowance, sized for when
several are under way, so a lone merge used all of it and was done in under half the time that it had. Each now has its own (20e6129). With a million accounts, one run of 75 s each:

| | Merge steps a second | p99 of the seconds with a merge, at most | Of all 75 s |
|---|---|---|---|
| One allowance | 13 to 15 | 9 ms in the first merge, 16 in the second | 8.6 ms |
| **One each** | 10 | 11 and 10 | 7.9 |

The second run also had [one home](home-cores.md) for its threads in place of two, so this is weak evidence. It was kept because it costs nothing that we could find.

## Fewer reads, at a better time

A duplicate ID costs every replica a read. The primary could tell the others what it found, but then they would no longer
check it. Instead the newest runs stay in memory as they are written, 16 bytes for each account.

| 40 million accounts, in turns | p50 | p90 | p97 | p99, ms |
|---|---|---|---|---|
| Every run read from the disk | 7.0 | 11.5 | 15.3 | 20.5 |
| **The newest from memory** | 6.6 | 10.1 | 12.9 | 16.9 |

It holds the last one or two minutes of the peak. **That flatters a benchmark,** whose whole history is no longer. With a week of history it
helps only with recent IDs, which I expect real duplicates and retries to be, but have not seen.

A backup's reads used to start with its append, and queue ahead of the flush that the commit was waiting for. They now wait for its
record. In turns, p90 and p97 went from 8.7 and 10.8 ms to 7.3 and 8.5 in one run, from 9.3 and 11.8 to 8.9 and 10.6 in another, and did
not move in a third, which was the quietest.

## Not kept

- **Sealing a batch only when the last is on the disk,** so that rounds never overlap. In turns, it was better in two runs and no better in two.
- **One copy of the record instead of twins** would save a sixth of the requests. It would also let one lost write make a disk old. Not tried.
