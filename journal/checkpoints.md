# Checkpoints

**The problem.** Replicas must make identical checkpoints, so that they can compare and mend them, while each
works at its own pace. With 40 million accounts a snapshot is a gigabyte, and a restart must take under 20 s.

**When.** A checkpoint is due when the log has grown by the size of a snapshot. For 40 million accounts that
would be 23 million transfers, 10 s of replay at the rate below, so 10 million entries also make one due.
The rule uses only what books opened from a checkpoint can work out again. A replica that is still writing one
skips the next, but counts it as having fallen due; otherwise one slow disk would put that replica's checkpoints out
of step with the others' for good.

Later, all but small snapshots came to wait for eight times their size ([bulk-rate.md](bulk-rate.md)).

*A wrong guess.* The first rule (de99c6b) compared the log with the snapshot's size *now*. A test that opened 60,000
accounts and expected a checkpoint found none: an account was reckoned to take more room in a snapshot than in the log, so
while accounts were being opened the log never caught up. The rule now takes the lesser of the sizes now and last time.

**What.** A manifest lists the runs that the schedule names, not those that this replica happens to have. Runs
that have been merged stay on disk, without their filters in memory, until a checkpoint no longer lists them. That
makes "is this file needed?" a function of one number, the last checkpoint's count of chapters.

**How.** A checkpoint is two chores. The snapshot starts at once, because the ledger keeps old figures until it
is done. The manifest is handed out only when its chapters and runs are on disk. So no chore ever waits for another, and
the simulator can run them in any order on one thread.

**Measured** with `examples/books.rs`: one run each, on a disk in memory, with chores running beside, on a 32-core
machine shared with other work (load 17 to 33). Nanoseconds a transfer, with random IDs and accounts drawn evenly:

| | Seal | Resolve | Apply |
|---|---|---|---|
| 40 million accounts, batches of 8,000 | 42 | 231 | 444 |
| 1 million, batches of 8,000 | 39 | 149 | 236 |
| 1 million, batches of 100 single requests | 70 | 307 | 430 |

In a profile of the second, about two thirds of `apply` was the ledger itself. Ending a chapter took under 10 µs in the
median and up to 340 µs otherwise, but 3.4 and 4.5 ms in two cases of 56 with every core busy. Loading 40 million
accounts, 1,051 MiB, took 5.4 s; earlier runs, with an earlier ledger and mostly a busier machine, took 11 to 13 s. Replaying 10 million
entries would add 4.4 s, and more for those that arrive while a checkpoint is being written.
