# The log goes first on the disk

**The problem.** At a million entries a second, `target` met its limit with the data in memory, and waited seconds on a disk of 120 to 185 MB/s for each replica.
An entry cost each replica 231 bytes of disk traffic, of which 67 were reads that nothing counted. The log itself is 62 of them.

Four things made it worse than the average suggests:

- A look-up that missed the page cache could read 64 KiB. That was 39 of the 45 bytes read for duplicates and look-ups.
- One small append among large ones wrote 256 to 512 KiB of zeros, which the large ones then overwrote: 24 bytes.
- A compaction ran at two and a half times its average rate, for two fifths of the time, and a snapshot at seven times.
- **Lateness fed itself.** A late compaction multiplied *every* task's allowance by four. A task took turns on the disk only if it had lately waited for its allowance, and on a full disk none ever waits. So
  just when the disk was short, all tasks went faster and stopped taking turns.

## What was built

| Change | Where |
|---|---|
| Only scans read clusters, only of files that are read 32 times as often as before, and never on a strained disk | `server/src/disk/page_cache.rs` |
| Zeros stop while the appends that extend the file average 32 KiB | `server/src/disk/prezero.rs` |
| Each task has a size and a deadline, and is charged for the blocks that it really moves | `replica/src/apply/pace.rs`, `state/.../maintenance/deadlines.rs`, `store/src/meter.rs` |
| A strained disk gives compactions three more segments, and slows uploads of tables and scrubs | `replica/src/budget.rs` |
| From level 6, a checkpoint is due after 2.4 million entries, and not 1.5 | `state/src/state_machine/snapshot.rs` |
| Between distant sites, batches are a quarter of the round trip apart | `replica/src/request/batch_timer.rs` |
| Bytes read and written by kind of data, and busy time, in the metrics | `server/src/disk/usage.rs` |

## Pacing

| Option | Why, or why not |
|---|---|
| Allowances in bytes for each entry, as before | They were really steps for each entry, since every step was charged a megabyte, even one that only sorted. They fit one mix of one format, and shorter runs would have made the bursts shorter but no lower |
| Stop compactions while appends are slow | A prototype did. After 55 s its checkpoint was 20 million entries old, and what was put off comes back as a burst |
| Halve the allowance under strain | Right for a merge of 8 segments. One of 64 would end 32 segments late |
| Learn each kind's size from the last task | It needs no estimate, but knows nothing after a start, and tiers differ |
| One allowance, earliest deadline first | The lowest peak: 3 times a run's bytes with two tiers under way, and 4 with three. Not built, since the chosen way has 3.3 and 5.6 under strain, and needs no knowledge of future tasks |
| **A deadline for each task, and the remaining work over the remaining time** | It corrects itself, and the bound is just a later deadline |

A compaction keeps its extra time when the strain ends. Otherwise it would at once be overdue, hurry, and strain the disk again.

**The bound is on what is put off by choice.** If the disk cannot carry both the log and the compactions, an overdue compaction stops taking turns and doubles its allowance with each segment, so the log slows. Applying still never stops for one.

The simulator's disks can now share their bandwidth among jobs, in a third of the seeds. With one replica at 400,000 a second and segments of 2,048 blocks:

| Disk, MB/s | 2,000 | 82 | 68 | 59 | 51 |
|---|--:|--:|--:|--:|--:|
| p99, ms | 3 | 49 | 85 | 218 | 398 |
| Longest replay, thousands of entries | 305 | 575 | 569 | 573 | 610 |

It moves a step's megabyte in one piece, so it overstates the waits.

## Writing through the page cache was not built

If the log and the runs were left in the page cache as they are written, look-ups of recent history would read nothing. These are medians of 200 appends, each flushed, on ext4 without a journal, on a shared virtual machine.

| µs, and of those processor time | 8 KiB | 32 KiB | 128 KiB | 256 KiB |
|---|---|---|---|---|
| Direct, over zeros | 115, 38 | 134, 47 | 232, 81 | 270, 110 |
| Direct, extending the file | 193, 75 | 210, 82 | 328, 126 | 417, 163 |
| Direct, into `fallocate`d space | 224, 84 | 217, 80 | 272, 96 | 296, 92 |
| Through the page cache | 233, 93 | 233, 90 | 716, 492 | 1,156, 838 |

Fresh pages cost 3 ns a byte there, which would be 250 ns an entry. And where the kernel writes back more than the dirty block, an append would rewrite committed blocks, which a power cut could then destroy.
`fallocate` saves little, because the first write to each extent still changes the file's map.

## The interval between checkpoints

Snapshots cost about 14 bytes an entry, reads included, at 1.7 million entries apart, and a prototype measured 5 at 6 million. A restart replays up to an interval and two thirds, at 0.4 s a million, after a load of 1 to 2 s at 40 million accounts.
So 4 s allows an interval of 3 million, and 2.4 million, rounded up to whole segments, keeps within that. A strained disk can add three segments. The interval is part of the format, so it changes only at level 6.
