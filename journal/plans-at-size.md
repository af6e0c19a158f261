# Plans at the real size

**The problem.** A restore to a position logs again the refusals that it cuts off. The log has no outcomes, so the plan replays it. That replay was in memory, and gave up above 2 GiB ([U26](bugs/U26.md)).
A ledger of 2 TB with 40 million accounts passes that in its first minutes.

| Option | Result |
|---|---|
| Read the outcomes from the segment indexes | The stores have those only for epochs that have ended. The usual cut is in the last epoch, so a replay is needed anyway, and there would be two mechanisms |
| Refuse, unless `--forget-refusals` is given | Honest, but every real restore would then forget its refusals |
| **Replay on a scratch disk** | Built. It is what `archive verify --replay` does. A replay of up to 256 MiB stays in memory, so that a small restore needs no writable directory |

## What it needs at 2 TB

These are calculated from an independent test's figures for the standard geometry, and were not run.

| | |
|---|---|
| Memory | A replica's state: 4.4 GiB with 40 million accounts, and 6.7 GiB during the largest merge. The download cache takes up to half of what the machine can spare. None of it grows with the log |
| Scratch space | The checkpoint, with about 15 GB of index for each epoch in the ID window, and 7 GB of segment indexes for each epoch that is replayed |
| Time | The checkpoint's download, and then up to an epoch before the target: 660 million entries at 2 to 3.5 million a second, or 3 to 6 minutes. Each hour that is cut off, at 150,000 a second, adds as much again. The plan is made twice, to show it and to confirm it |

The script that found the bug has 2.2 GiB of log. With a debug build it passed in 83 s, which includes writing the log, both plans and the copy. Its largest process had 2.4 GiB, in a run where the download cache could hold the whole log.

## What is still not kept

The plan holds its own entries, and every machine and every later plan reads it whole. So it keeps 96 MiB of refusals: about 780,000, or 23,000 with the longest attachments.
If one transfer in a hundred is refused at 150,000 a second, that is the first nine minutes after the target. The plan then stops its replay, and warns with the position.

To keep them all, the plan would have to stream its batches to the stores before it is confirmed. But each batch names the new incarnation, which is drawn only afterwards. That was not built ([S696](bugs/S696.md)).
From level 7 the other refusals are protected as those that no source has are: a bank's old transfers wait until it has cancelled its failures.

## The other limits

Every constant in `crates/offline` and `crates/checker` was read with that ledger in mind.

| Limit | Verdict |
|---|---|
| A warning for each undone control, and every control since the checkpoint in memory | Fixed ([S643](bugs/S643.md)) |
| History over 64 GiB old is compared only by its keys | `--thorough` now compares it all ([K206](bugs/K206.md)) |
| A plan reads only 4 GiB of history for holes | The plan says so, and no balance depends on it |
| An unproven tail is counted in 32 bits | The largest count stands for any, and refuses every cursor |
| A survey has the last 16 segment indexes, and 4,096 damaged blocks | Beyond those, the plan lists a loss, which errs on the safe side |
| The log records 64 losses | The stored report has the rest |
| A plan may have 128 MiB | It takes 48 bytes for each 4 MiB of log after its checkpoint |
