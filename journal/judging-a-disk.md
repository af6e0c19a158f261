# How a start judges its own disk

**The problem.** A review found four ways in which a start drew the wrong conclusion, though a million simulated clusters
had found none. The simulator rationed failed reads to three, and never destroyed a block in flight.

| Fault | Wrong conclusion | Cost |
|---|---|---|
| A second of failed reads on three disks | The disks are blank | Down for good |
| `record` and a middle log file lost on two | The log ends at the gap | Acknowledged entries dropped |
| A power cut destroys the record and a block in flight on three | An acknowledged entry may be damaged | Down for good |
| One sector of a peer's record | The directory is the peer's | The replica does not start |

[docs/design/start.md](../docs/design/start.md) says what a start does now. This is why.

## Failed reads

| Option | Against |
|---|---|
| Exit with an error | A record whose sectors are bad for good is never mended, and the contract says that it must be |
| Write the new record somewhere else | The old one can come back, and the two then have to be merged |
| Wait a while, then give up | Three replicas can give up together |
| **Wait a while, and give up only if the peers are a trusted set without us** | A cluster of one waits for ever, but it could not have rebuilt anyway |

The ten seconds are a judgment, not a measurement. The danger that is left is that three replicas give up while three
confirmed ones are running, and that one of those restarts before any has caught up.

## Destroyed writes

A record destroyed in flight and a record damaged after its ack leave the same bytes. If a block beyond the older head
is bad as well, nothing on that disk tells the two apart. If that is so on all six, nothing in the cluster does.

| Option | Against |
|---|---|
| Trust three sound replicas against three unsure ones | It drops an entry if one of the three is an old disk, and does nothing for six unsure ones |
| Write the two twins one after the other | A third flush before each ack |
| Let each record bound the next one's head | An idle replica does not know the next batch, so it needs an extra record, or takes turns anyway |
| **Never have the log and the record in flight together** | The next batch waits for the record |

What taking turns costs, in the simulator's virtual time, with six replicas and 1,500 requests at random intervals. Its
disks let two writes overlap at no cost, which favors the old way. The real machine was too busy to measure on.

| A call to the disk takes | Requests a second | Mean wait, overlapping | Taking turns | p99, overlapping | Taking turns |
|---|---|---|---|---|---|
| 0.1 ms | 100 of 1 transfer | 1.33 ms | 1.33 ms | 2.53 ms | 2.51 ms |
| 0.1 ms | 5,000 of 30 | 2.03 ms | 2.03 ms | 2.82 ms | 2.84 ms |
| 0.5 ms | 100 of 1 | 4.66 ms | 4.89 ms | 6.69 ms | 8.18 ms |
| 0.5 ms | 1,000 of 10 | 6.71 ms | 7.15 ms | 8.38 ms | 9.24 ms |
| 0.5 ms | 5,000 of 30 | 6.91 ms | 7.36 ms | 8.66 ms | 9.37 ms |

The cost is small because a batch used to wait for each lane in turn anyway. The rate of full batches on a disk that is
the bottleneck was not measured. It must fall by the share of one record write in each cycle of up to 4 MiB.

Debris from an earlier crash would make a later destroyed record ambiguous again. Zeroing it at the start was the first
idea, but on a disk with an old record those blocks can be the last copies of something. Sending records to the spares
until the head has passed it overwrites nothing, and costs a third flush for those few commits.

## Stray sectors

Comparing each sector's cluster and replica number is not enough, since a sector from an earlier use of the same disk has
the right ones and a higher sequence number. A random ID for each directory covers every case with one rule.

## Found on the way

- Losing `record` and the *last* log file also shortened the log silently.
- A record hidden by a failed read could come back with a higher number, and undo a later promise.
- A repair wrote over the last intact copy of an entry, and over blocks that were not damaged at all.
- A symbolic link to a disk that was not mounted read as an absent file.
- A failed read of the previous checkpoint's manifest let its files be removed.
- Splicing took a block of another founding for a sound ancestor. The new faults found this within a hundred seeds.

## Wrong guesses

- I expected the spares to be harmless to write last. Two power cuts in a row then destroy the spares and the next twins,
  and the replica is empty with no other fault.
- Checking whether a repair was needed by the store's usual verified read made a long repair on slow disks miss its
  time, since that reads each bad block twice. One plain read and a comparison are enough.

## A record that looked like a stray

One seed in 300,000 would not start on its own disk. Reads of four slots failed, so the record had a single slot in sight, and the first blocks
of its log were another founding's. The start took the record for a stray and read the slots again without it. Those reads succeeded, so nothing
showed that it had discarded its own intact copies. A start now waits and tries again if the second reading can read more than the first.
