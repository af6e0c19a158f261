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

## Where the bytes are now

These are bytes for each entry. The first column is `target` on 24aac7d3. The second is a quick profile on a shared machine: one replica at 700,000 a second for 40 s, with UETRs, three quarters holds, 10 million accounts and ext4 with a journal.
It has compact entries and key tables too, and no duplicates or look-ups, so the columns show what became of each part and are not a like-for-like comparison.

| | Before | Now |
|---|--:|--:|
| The log, with end marks and padding | 62 | 50.4 |
| Zeros | 24 | 0.3 |
| Superblocks and records | 7 | 4.2, with no side records |
| Segment indexes | 17 | 6.6 |
| Key tables or runs, and one tier of merges | 46 | 24.4 |
| Snapshots | 8 | 7.1 |
| The file system's journal | It had none | 8 |
| Read by merges and snapshots | 22 | 5.2 |
| Other reads | 45 | 0.5 |
| **All** | **231** | **107** |

The full production benchmark at 05f6fd60 wrote 105 and read 8, or 23 on the replica whose [uploads lagged](archive-upload.md#a-log-that-outruns-its-puts). **So the goal of 110 is just missed there,** and a volume that may write only 100 MB/s was saturated, with a worst p99 of 430 to 510 ms.
The changes on this page were not timed one by one, because the host took up to three quarters of the cores from every run. Prototypes of them had been, on a device of 185 MB/s for each replica where the worst p99 was 5.2 to 5.8 s:
single blocks gave 0.2 s, yielding 0.46, checkpoints 6 million apart 1.8, and no zeros with the wider gap 3.7.

Two more savings were tried, and not kept:

- **Merging fewer old patches in each snapshot.** I expected a ratio of 1 in place of 2 to save 5 bytes. But the budget counts the patches that a merge reads, so at 1 merging never catches up, and the plan's test found tables of eight times the state.
  A ratio of 1.5 would save 3 bytes, for a third more patches to load and half as much disk again (calculated).
- **`fallocate` ahead of large appends.** On ext4 with a journal, a flushed append of 240 KiB cost 12 KiB of journal in place of 24, which is 2 bytes an entry. It would put megabytes of unwritten space after the log's end, which a start searches, and was left for when that can be tested under power cuts.

## Peers that catch up

A returning replica asks for 200 bytes for each entry committed, and its peers read them six requests of 1 or 2 MiB at a time. Look-ups, which applying waits for, queued behind those. Such reads now take turns whenever payments are being committed, and a strained disk serves one at a time.
That is reasoned. It was not timed with a site returning to limited disks.

## A full window that kept opening

With shorter entries, the simulator's `twice_the_peak_throughput…` kept 88% of its peak where it needs 90. Appends took 92% of the disk's time, with 79 batches and 32 appends a second. Each applied batch ended the window's saturation, so the next was sealed at once into the little room freed.

| Change | Batches a second | Kept |
|---|--:|--:|
| None | 79 | 88% |
| A window a quarter larger | 91 | 88%, and small banks' p99 broke its limit in another seed |
| Requests of 2,000 wait too while the window is full | 82 | 87% |
| **The window counts as full for 100 ms after it last was** | 61 | 92% |
| That, and a whole append's time between batches | 48 | 91% |

I first suspected the test's estimate of bytes, which still assumes long entries. Counting real blocks gave the same 88%.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### The log goes first on the disk

Flushes, compactions and checkpoints each have an estimated size and a deadline, which is a length of the log. Each step is charged for the blocks that it really moved,
and the task runs just fast enough to end with an eighth of its time left (`crates/replica/src/apply/pace.rs`).

| Task | Its deadline |
|---|---|
| Flushing a segment | The end of the next segment |
| A compaction | The first checkpoint that lists its output |
| A snapshot | Two thirds of the way to the next checkpoint |

While tasks are on schedule, they take turns to give the disk one request of 128 KiB, so that a commit's writes wait behind little (`crates/server/src/disk/unhurried.rs`).
A task that misses its deadline stops taking turns, and doubles its speed with each segment.

A disk is *strained* while appends to the log usually take over 3 ms, and for ten seconds afterwards. `mendlog_disk_strained` is then 1, the debug log has `DiskStrained`, and these give way:

- A compaction may end up to three segments late. A checkpoint waits for it, so a restart may replay that much more.
- An epoch's upload runs two steps at a time, and takes turns with the tasks. The upload of the log is not slowed, and finds its blocks in the cache, which grows to hold a second of the log.
- Peers that are catching up are served one large request at a time. Under any load, those reads take turns with the tasks.
- A requested scrub runs at 4 MB a second if no replica can be spared.
- Scans read single blocks, and no clusters.

A flush never yields, because applying would have to wait for it.
