# Two processes under one replica number

**The problem.** [A review](mixed-disks.md#left-as-it-is) had listed faults that it found by reading, and left. Each became a
simulator test, in `duplicates.rs`, `offline_tools.rs` or `disk_errors.rs` of `sim/tests/cluster/`. Six of the seven failed.

| Fault | What happened | Now |
|---|---|---|
| A running copy of the cluster has the address of one real backup, and the same view number | The backup committed the copy's entry | Its messages are dropped |
| That copy changes view | The real cluster changed view too | The same |
| A clone of one replica of six runs on the other side of a partition | The old primary answered a read from stale state | A read needs answers from a majority |
| `recover` meets a block whose only intact copy is in a repair file | It dropped an acknowledged entry | It reads repair files |
| The tools meet a record file of an earlier founding | `verify` reported on the wrong ledger | They discount it as a start does |
| A repair file cannot be removed | The replica waited for ever at its start | The error is ignored |
| Every disk is full at a start | Reads were served, and writes resumed with room | Unchanged |

## Telling a copy's messages from a peer's

Links are one-way, and each sender dials. A copy with one wrong address can therefore send to a real replica, but never hears it.

| Option | Against |
|---|---|
| Exchange boot IDs in the link's hello | The copy would learn the real one from the hello. It would also be outside the simulator |
| Name the receiver's boot ID in each message | A broadcast is encoded once for all receivers |
| **Name the sender's boot ID, and accept a process once it has echoed ours** | 8 bytes a message. A peer that has never heard us is ignored, but it could not have used our replies |

The echo is carried by the announcements that every start already exchanges, so a start takes no longer.

## What a clone can do

Suppose that two processes run as replica C, and that some peers reach one and some the other.

**With three or five replicas, no protocol is safe.** Partition the cluster so that each side has one C and half of the others.
To the side with the original, the far replicas have crashed. To the side with the clone, C has restarted and the far replicas
have crashed. Both are majorities with intact disks, so the contract requires both to commit, and no message passes between them.
The same holds for six replicas with two clones.

**With six and one clone,** two majorities share two replicas, so one of those is a single process. Commits and view changes
were therefore safe already. Reads were not: they needed three confirmed replicas, which may share only C with a later view's
majority. A read now also needs a fourth answer, which may come from a suspect. That costs no availability, since a primary
that hears fewer than four resigns anyway. A read waits for the third quickest backup instead of the second.

The clone uses up the margin that tolerates an old disk. One clone together with an old or empty disk can lose an entry.

## Not fixed

- **Backups that count acks, with a clone.** Across sites, a read need not wait for a batch that three backups say they lack.
  If one of those has a confirmed clone that acknowledged the batch, the read can miss a write. The primary's link must have moved
  from the clone to the original within the last timeout. Requiring four backups would close this, but three full disks would
  then hold reads up until a view change. I found this by argument, and have no test.
- **A stray log file far beyond the head** still costs a third flush for each commit. That flush is what keeps the head certain
  after a power cut, and deleting a file of unknown origin is the operator's decision. No answer is wrong.
- **Errors from `rename`** were checked by reading only. It is used only to recycle files, and a failure falls back on `unlink`.
- **A machine that is cloned with its memory** has the same boot ID, and cannot be told from the original.
