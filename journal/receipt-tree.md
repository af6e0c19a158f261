# The receipt tree, and signing it

A bank needed to prove to a third party that a payment had settled. The log's own hashes could not serve: they have 128 bits, they form a
chain and not a tree, and they do not cover outcomes. The limits were no longer wait, 5% more processor time at the peak, bounded memory, and
five bytes of disk for each transfer. [The design](../docs/design/receipts.md) says how it works now.

## Where the nodes go

| Option | Disk for an entry | Why not |
|---|---|---|
| Every node | 64 bytes | Thirteen times the room that was left |
| A new kind of table, from height 6 | 1 byte | Repair, state transfer, scrubbing, archiving, pruning and restore each list their tables, and each would need to learn of it |
| **In the segment index, from height 6** | 1 byte | Chosen. None of those six changed. Measured, a segment index went from 11.3–13.0 to 13.6–14.1 bytes an entry, in runs too short to be exact |

A segment's row in the manifest had no spare field, and level 1 had to keep its bytes. Its count of annotation leaves had 32 bits and
needs 16, so the other 16 now count the leaves of tree nodes.

Each segment repeats the frontier at its start. Without that, the left siblings of today's payment would be in the archive, and an outage
of the archive would stop all receipts.

## Which sizes to sign

The primary could announce them, but then a receipt would depend on one more message from one replica. A fixed number of entries would
sign too often at the peak and never at night. The first batch of each second of the log's time is the same on every replica, and needs no message.

## What went wrong

- **The first version signed at once.** An existing test forges one replica's checkpoint, as faulty memory might. The new checker failed it:
  that replica signed a wrong root, and would have signed the right one for the same size after rebuilding. Four signatures were never at
  risk, but a bank holding both would have had proof that the replica had lied. Replicas now compare roots before any of them signs. It costs
  one more message from each replica for each checkpoint.
- **A waiting call was answered at the fourth signature.** Trying `mendlog dev` by hand gave a receipt with five signers of six. A bank that
  lacked a replaced replica's key could then have failed to verify a new receipt with every replica up. A checkpoint now waits up to 50 ms for the rest.
- **The salts were first to come from a secret of their own,** because the ledger's key was derived from a client ID that the README prints.
  That weakness also affected returns, and was fixed for both, so the tree uses the ledger's key.
- **Salts first depended only on the position.** A restore uses positions again, so the opening of a lost entry would have given away the salt of its successor.

## Processor time

`benchmarks/receipts.py cost`, with six replicas, 150,000 single transfers a second, and data in memory. Other work kept the 32 cores at a load
of 32 to 49, so waits were seconds long and say nothing. Times are microseconds for each entry on one replica, in the order of the runs.

| | All threads | Background threads |
|---|---|---|
| Level 1 | 6.39, 4.93, 4.70 | 0.26, 0.28, 0.28 |
| Level 2 | 5.35, 5.45, 5.01 | 0.78, 0.80, 0.76 |

So the tree costs **0.5 µs an entry**, half as much again as the design's estimate of 0.34. That is 10% of these runs, in which overload made batches large and
transfers cheap. It would be about 4% of the 12 to 14 µs that [a quiet machine](results/2027-01-01-one-machine.md) took at this rate. In full batches a transfer
takes under 2 µs, so there the tree adds a quarter or more, and one core can hash about two million entries a second.

[Measured later on a quiet machine](results/2027-01-02-old-and-new.md), receipts added **7% at the peak, which misses the limit of 5%**. Over six replicas,
a transfer took 74.2, 75.1, 73.5 µs with them, and 69.6, 68.9, 69.4 with the same binary at level 1. That is 0.8 µs on each replica.
The median second's p99 was 10.0, 11.0, 10.1 ms against 10.4, 9.5, 9.9, and p50 was 0.1 to 0.4 ms higher.

In a profile, SHA-256's compression function was about 58% of the tree's time, and no other function was over 11%. An entry takes five or six
compressions: one for the commitment, two or three for the leaf, and two for its share of the nodes. Two ways to speed them up were tried alone, and neither
was worth its `unsafe` code:

| One compression | Best of 21, ns | Median |
|---|---|---|
| The processor's SHA instructions, as now | 45 | 45 |
| The same, two inputs interleaved | 36 | 36 |
| Sixteen inputs at once with AVX-512, as the compiler vectorized it | 38 | 89 |

## Cutting the processor time

After that miss, the tree's time was cut by about a fifth. [Measured again](results/2027-01-02-old-and-new.md), receipts add **4.0% at the peak, at the median,
which meets the limit of 5%**. A transfer took 74.0, 72.2, 72.7 µs, against 69.5, 69.9, 70.9 for the last release without receipts.
The margin is no larger than the noise: the three pairs gave 6.5, 3.3 and 2.5%, the first on a busy host.

A shorter comparison agrees. It ran 15 s of `peak` with a million accounts, in alternating runs on a mostly quiet machine.

| | Processor for a transfer, µs | Median, over level 1 |
|---|---|---|
| New hashing, level 1 (no receipts) | 58.8, 60.4, 58.2 | |
| New hashing, level 2 | 62.8, 61.4, 61.1 | 4.4% more |
| Old hashing, level 2 | 64.8, 63.4, 60.5 | 7.8% more |

In a profile of the background threads under load, SHA-256 was about half of the tree's time. Parsing and encoding entries was most of the rest.
Salts were about 2%, and neither wake-ups nor signatures stood out. These changes were made, and no hash changed:

- With AVX-512, sixteen inputs are hashed at once, through the safe functions of the `pulp` crate. Other processors hash one at a time, as before.
  To fill the sixteen lanes, a task hashes consecutive batches together, and builds the tree level by level.
  Alone on one thread, an entry's six compressions went from 346 and 366 ns to 175 and 181. Under load, the gain was only about half of that.
- A leaf's numbers are written without a branch on their length, its IDs are written in place, and each block is prefetched.
  These three were measured only together, and their gain is near the noise.

The table has the background threads' microseconds for each entry on one replica, over 8 s, with six replicas, single transfers and data in memory.
Other work kept the 32 cores at a load of about 30. At 40,000 a second, the four builds ran side by side.

| | 100,000 a second | 40,000 a second |
|---|---|---|
| Level 1 | 0.21, 0.21, 0.21, 0.19 | 0.13, 0.10, 0.11 |
| Before | 0.71, 0.78, 0.75, 0.77, 0.75 | 0.77, 0.71, 0.62 |
| Sixteen at once | 0.69, 0.68, 0.64 | 0.67, 0.57, 0.58 |
| And the faster encoding | 0.65, 0.62 | 0.54, 0.62, 0.59 |

So the tree went from about 0.55 to 0.43 µs. In one pair of runs under the profiler, sixteen at once gained nothing: 0.83 against 0.80.
The quiet machine's 0.8 µs was for all threads. These runs were too noisy to show where its other 0.25 goes.

| Also tried | Why not |
|---|---|
| The `fearless_simd` crate, which has no dependencies | It uses AVX-512 only if the processor also reports `xsaves`, which this virtual machine does not |
| Passing entries to the hasher through an iterator | Each entry was copied twice more, which took about 5% of the background threads' time |

## A flood of calls

`benchmarks/overload.py floods`, at a load of 180 to 260 from other work, so only the comparison means anything. While 2,600 to 2,800 receipts a second were
served, a small bank's p99 in a typical second went from 15 to 145 ms in one run, and from 8 to 59 ms in another. A flood of look-ups of one ID, run just after,
took it from 22 to 58 ms. This has yet to be measured on a quiet machine.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### The tree

The tree has one leaf for each position, with the entry's time, request, operation and outcome. It is a function of the log, like
every table. It begins with the entry that raises the ledger to level 2. In a ledger that is founded at level 2, it begins with the
batch of the operator's first request, before which no bank has an account.

**Earlier entries have no receipts,** and `GetReceipt` answers `FAILED_PRECONDITION` for them. To cover them, every replica would have
to read the whole history, much of which may be only in the archive.

`apply` puts each batch and its outcomes in a queue. Up to four background tasks hash the queue 128 blocks at a time, and sooner when there is
something to sign. Their results join the tree in order. They read nothing from the disk, so damage cannot stop them. A segment is flushed only once it has been hashed. Applying
waits while the queue holds 32 MiB of log, so a load beyond what four cores can hash is slowed to that rate.

| Kept | Where | Size |
|---|---|---|
| Nodes over 64 entries or more | The index of the segment that holds the node's last entry | 1 byte an entry |
| The *frontier*, or right edge, at the start of each segment | The same | Under 1.5 KiB a segment |
| The frontier at a checkpoint | The manifest | The same |
| Lower nodes and leaves | Nowhere. A proof recomputes them from up to 64 entries | |

Memory holds only the frontier and the nodes of unflushed segments. The tree has no files of its own, so restart, state transfer, repair,
recomputing, scrubbing, archiving, pruning and restore treat it as they treat outcomes. A replica whose tree differs has a different
manifest, and rebuilds.

A proof takes the siblings on its left from the entry's own segment, so a recent entry needs nothing from the archive. Each sibling on
its right is in the signed frontier or in one later segment.

### Signing

Replicas sign the same sizes without a leader, because the choice depends on the log:

| The tree is signed after | So that |
|---|---|
| The first batch of each second of the log's time | A busy log is signed once a second |
| The last batch, when no other is applied for 200 ms | The last payment before a lull gets a receipt. Every replica ends at that batch |
| Every 256 blocks, while the log's time stands still | A log that is ahead of the clocks is still signed |

1. Each replica sends its root for that size to all the others.
2. When four replicas, counting itself, have reported its root, a replica signs the root and sends the signature.
3. A replica serves the checkpoint once it has all six signatures, or 50 ms after it has four. It adds any that arrive later, and prefers
   a checkpoint that has more. So a bank that lacks one replica's new key can still verify its receipts.

Each replica repeats its newest message every second. Signatures are not stored: a restarted replica signs its tree again.

**No replica signs two roots for one origin and size.** It signs only applied entries, which are committed, and only while it may answer
reads. Round 1 keeps a replica with faulty memory from signing a root that it would later correct. The origin includes the
incarnation, which changes with every restore and recovery. The exception is a copy of four or more disks that is
started elsewhere with the same keys, since that is a working cluster of the same origin.
