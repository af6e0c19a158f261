# A way out when no view can form

**The problem.** The protocol starts a view only if four replicas, or three that never restarted, can vouch for the log.
With three records lost, a cluster whose every entry was intact refused all calls for good, and the operations guide said
that there was no command to force it on. The same went for too many wiped disks, and for a damaged tail on three.

## Where the decision is made

| Option | For | Against |
|---|---|---|
| A `--force` flag on one replica, as etcd has | One step | It sees one disk, so it can prove nothing, and the operator picks the log |
| An RPC to the running, stuck replicas | No files to carry | The disks change while the operator reads the plan, and it adds a way to truncate a live log |
| Mount all the disks on one machine | Simple | They are in three sites |
| **Survey each disk, and plan from the surveys** | Any machine computes the same plan; a survey is kilobytes | Two visits to each machine |

The last was chosen. Several local directories are the same thing with the surveys kept in memory.

## What applying a plan writes

Copying the kept log to the other disks would be a second catch-up, and would need the disks in one place. So only records
are written, and the question was how to keep four blank disks, once they count, from starting a view with nothing in it.

- *Mark one disk as trusted on its own.* That is a new kind of trusted set, and a marked disk that stays down keeps its
  mark while the cluster moves on.
- *Add a floor to every report.* It works, and changes the messages and the candidate.
- **Use the ceiling of rule 14.** A replica that has lost its head already counts only beside a log that is at least as
  long as its ceiling. Giving lagging disks the kept log's length as theirs needed no change to `vsr`.

## Replicas that were left out

Raising the view would let them rejoin, and would silently cut the tail that may be the only copy of a payment. A new
incarnation refuses them instead, at the price of a full rebuild even for one that was merely behind.

My first design stopped there, and missed the commonest case: a disk that was left out *and has no record* does not know its
incarnation, so it would have joined and been overwritten. Blocks cannot carry the incarnation, as a recovery keeps them.
So each recovery moves the view to the next multiple of 10⁹, and the stamps tell.

## Running it twice

Planning afresh from a mix of recovered and untouched disks looked simplest, and is wrong: a blank disk that has been given
a plan looks like a witness, so the second report would prove what the first could not. Each disk therefore keeps its old
record in a file, and is surveyed as it was until it has installed a view.

## Three witnesses or four

Three meet every majority, but one old disk among them defeats the proof, and the promises allow for one. Calling three
"not proven" would put the usual case, three lost records, beside a real loss. So it has a verdict of its own, which states
the condition, and the random runs count the old disks to check exactly that.

## What the random runs found

The stories all passed at the first attempt, and so did the first hundred seeds. Of the next 3,000, 89 failed. Some
were mistakes in the checker. Those and later runs found these in the command, of which the last could have destroyed entries:

- A second run took a record that the first had half written for done. It could not vouch for itself, so the disk did not count.
- A power cut ruined the very sectors that the plan was writing. The second run then refused the disk as unreadable.
- One bad sector hid a whole megabyte of a log with no record, so its blocks were not recognized as this ledger's.
- A second recovery from a disk with no record saw no sign of the first, as the checkpoint hid the stamps. It took the same
  range of views, so a disk that it left out passed for one of its own, and joined.

## Figures

On a busy machine, with a debug build: six replicas were killed at 100,000 transfers a second with a million entries
logged, and then four lost their records and one its disk. A survey of a disk with no record took 0.24 s and was 303 kB.
One with a record was 829 bytes. After the plan was applied, a client was served 1.1 s after the start.
