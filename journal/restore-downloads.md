# A restore that downloads its checkpoint once

## The problem

The goal was to restore 10 million accounts and 200 million entries from one store, 100 ms away at 1 Gbit/s, with the first payment after 72 s. No machine was to download over 1.2 times what it keeps. That ledger is a hundredth of the target, whose restore may take two hours.

We expected three downloads of the checkpoint: the plan, the plan again at `--confirm`, and the copy. `benchmarks/production/restore.py --trace` showed more.

- The planner and the checker followed the log after the checkpoint nine times in all, and downloaded it each time.
- The checker read each segment's hashes a block at a time, one segment after another: fifty round trips for each 48 MiB of log, in each of four passes.
- Each absent object took four round trips in a row, and finding the incarnations took eighteen, a dozen times over.
- The copy went in waves of sixteen objects, and the link was idle between them.

In the standard geometry this ledger has ended no epoch, so the archive has no checkpoint. Its log of about 8 GB would take over a minute to download, and would then be replayed. At the target that log is a fortieth of the copy.
So the benchmark uses a new geometry, `medium`, which has standard segments and a sixty-fourth of the epoch.

## The checkpoint

| Option | Why, or why not |
|---|---|
| Spool the plan's download to the disk | The other machines still wait for it, so the time doubles. An ordinary disk is no faster than the link |
| Copy into the new directory while planning | A plan that is only read would leave files, and it may have no directory |
| **Judge a large checkpoint by the store's listing, and verify it as it is copied** | Chosen. The operator also gets the plan at once |

The plan can now be confirmed before anything has found that a table is damaged. That loses nothing, since tables are derived from the log, and each disk may start from any checkpoint on it. So the copy goes round the damage by itself.
If the earlier log has a hole too, the copy fails, and a plan with `--thorough` lists the loss. A plan that has salvaged disks still downloads everything, because the operator may then erase them.
A large checkpoint is no longer parsed before the start. Its readers parsed it when they read it back.

## The log

Sharing one pass between the planner and the checker would end the checker's independence. A cache of intact downloads, below both, needs no change to either. It is in memory, which a machine that is about to hold the ledger has to spare.
It does not outlast the process, so a plan that is confirmed by a second command downloads that log twice.

## Measured

First at a twelfth of the size, with 16.5 million entries and 0.94 GB kept. These are single runs on a shared machine, and the later one is of a development build, so only the bytes and the round trips are firm.

| | Before | After |
|---|--:|--:|
| Reading the plan | 263 s | 26 s |
| Confirming it, until it is published | 487 s | 61 s |
| Copying | 52 s | 22 s |
| Starting and opening | 47 s | 40 s |
| The first machine's downloads, over what it keeps | 5.62 | 1.82 |
| Any other's | 1.27 | 1.00 |

A plan reads all the history of a ledger with under 4 GiB of log, which is most of the 0.82 that is left there.

At full size, on a quiet machine of 32 cores with the data in memory, the ledger had 209.5 million entries and each machine kept 5.78 GB. These are three runs of c85a04bb, with `--history recent`. The earlier code was not run at this size.

| | Median | Range | Goal |
|---|--:|--:|--:|
| **To the first payment** | **149 s** | 148 to 152 | **72 s: missed** |
| Reading the plan | 15 s | 15.0 to 15.3 | |
| Confirming it, until it is published | 46 s | 45.7 to 45.9 | |
| Copying, until the last machine has finished | 67 s | 66.6 to 67.2 | |
| Starting | 8 s | 8.2 to 11.5 | |
| Opening | 13 s | 12.3 to 13.3 | |
| The first machine's downloads, over what it keeps | 1.05 | | 1.2 |
| Any other's | 1.00 | | 1.2 |

The link needs 46 s for those bytes. Most of the other 103 s is round trips in a row, which the smaller ledger pays too, and ten of them are the roll call's wait. So the time should not grow a hundredfold at the target, where the link alone needs 77 minutes. That was not measured.
With one store the default is to copy all history, which is more than twice as much here. A ledger in the standard geometry was not timed.

| What is left | Estimated saving |
|---|--:|
| `--confirm` makes the plan again. Confirming at the prompt already avoids that | 15 s |
| The checks before and after the fence list the store afresh. The first could run during the roll call's wait | 8 s |
| Each step finds the incarnations and reads the anchors again, on every machine. One reading could serve until the next write | 20 s |
| The other machines could copy while the first confirms, if a disk could be filled before it has a plan | 30 s |

The gains of the listing, the cache and the overlapped round trips were measured only together.
