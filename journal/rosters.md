# Not writing the same terms for ever

**The problem.** With 40 million accounts a snapshot was about 1.1 GB, on every replica, every 10 million entries. Where six replicas share
a disk, that made the worst ten seconds of the peak ([sharing-a-disk.md](sharing-a-disk.md)), and a fifth of what full batches wrote
([bulk-rate.md](bulk-rate.md)). Two thirds of those bytes or more were IDs, currencies, banks and limits, which never change.

| Option | |
|---|---|
| **Rosters:** the terms are written once, 262,144 accounts to a volume, and a snapshot has only the figures | Built (445a63d) |
| A base, and a chain of deltas | Each link needs the last, so a replica could no longer skip a checkpoint. Its worst window still has a full snapshot in it |
| Rotating stripes: each checkpoint writes a part of the accounts | The parts stand at different positions, so they too depend on earlier checkpoints, and a replay must begin at the oldest |
| Plain compression | Account IDs may be random, and then they do not compress |

The last three were judged on paper only. A roster is a function of the log like any other volume, so each checkpoint still stands alone.

## Sizes

From the ledger's `costs` example, with 40 million accounts, random IDs and limits of 2⁴⁰. It counts the ledger's stream, without the 2% that blocks add.

| Accounts that a transfer has named | Snapshot before | Snapshot now | Rosters, once |
|---|---|---|---|
| None | 914 MB | 43 MB | 751 MB |
| One in twenty, after a million uniform transfers | 924 MB | 55 MB | 751 MB |
| **All,** after some 190 million | 1,153 MB | **322 MB** | 751 MB |

**A benchmark that leaves most accounts untouched flatters this design.** It sees a twentieth of the bytes. A clearing house whose accounts are all in use
would see the last row, which is 28%, and a byte or two more an account as balances and counts grow. Real replicas under 150,000 uniform transfers a second wrote
123 MB at their first checkpoint under load, 185 MB at the next, and 318 MB at the seventh. We did not measure latency on a shared disk here.

A figure of 0 is left out, and an account's newest transfer is told by its distance from the previous account's. Distance from the checkpoint's own
position might be a little shorter, but the ledger's stream would then depend on more than its state. Untouched accounts could be counted in rows and not
a byte each; that would save at most 40 MB, and nothing once they are all in use.

## Smoothness

A snapshot is paced at 180 bytes for each committed entry. Had that gone on counting bytes, one of 43 MB would have been over in a quarter of a million entries, with all its
walking of 2.5 GB of memory crowded into two seconds. So an account is charged 26 bytes whatever it takes, and a snapshot of 40 million is always spread over 5.9 million
entries: the worst replay was 15.8 to 15.9 million entries, and 16.0 before. Checkpoints fall due by the same weight, so at the same places as before.

| Under the ledger's lock, for a budget of 32 KiB (medians, on a shared machine) | Before | Now |
|---|---|---|
| A slice of a snapshot, when idle | 20 to 24 µs | 16 to 17 µs |
| The same under load | 33 µs | 25 µs |
| A slice of a roster | | 37 µs |

A snapshot's real slices are half as large again. A roster's are this size, and take the lock only to read. They are written as accounts are opened:
40 million were opened in under 40 s, and all 152 rosters were on the disk by then.

## Restart

`scripts/bench/capacity.py restart --replicas 3`, with the data in memory. The machine was busy, and these ran at the lowest priority, so
**only the last is within the 20 s** that a quiet machine met with 12 before rosters. The first two ran at the same time on the same ten cores, and are the comparison.

| | Load average | To replay | Loaded | Serving | Peak memory, MiB |
|---|---|---|---|---|---|
| Before | 43 | 16.0 million | 10.8 s | 25.6 s | 4,148 to 4,223 |
| With rosters | 43 | 15.8 million | 10.7 s | 25.6 s | 4,123 to 4,181 |
| With rosters, by itself | 36 | 15.9 million | 8.6 s | 21.3 s | |
| The same | 30 | 15.9 million | 8.0 s | 17.1 s | 4,119 to 4,144 |

Loading reads fewer bytes, but passes over the accounts twice.

## What writing once gave up

**Terms in memory were no longer compared.** Each snapshot used to copy them from memory, so a flipped bit in a limit made a replica's next checkpoint differ from
its peers'. A roster's hash says only that they were right once. The walk has each account's cache line in hand anyway, so it now adds up a digest of
the terms that it leaves out, and writes those 8 bytes.

**There is one copy on each disk, where two snapshots gave two,** and it is usually older than both checkpoints. So a block that is lost on every replica would
mean replaying the log from its start, as for an old chapter. A replica whose books are open writes the roster again from memory instead. One that meets the loss
as it starts cannot, and does not ask a running peer to: it replays, and answers no reads until it has.

**A small snapshot looked like a short way.** A replica that is behind takes a peer's checkpoint if the log that it lacks is twice the checkpoint's size. By the
snapshot alone it would have loaded 40 million accounts again to be spared a second of replay, so rosters count too.
