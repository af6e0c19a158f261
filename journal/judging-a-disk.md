# How a start judges its own disk

**The problem.** A review found four ways in which a start drew the wrong conclusion, though a million simulated clusters
had found none. The simulator rationed failed reads to three, and never destroyed a block in flight.

| Fault | Wrong conclusion | Cost |
|---|---|---|
| A second of failed reads on three disks | The disks are blank | Down for good |
| `record` and a middle log file lost on two | The log ends at the gap | Acknowledged entries dropped |
| A power cut destroys the record and a block in flight on three | An acknowledged entry may be damaged | Down for good |
| One sector of a peer's record | The directory is the peer's | The replica does not start |

[docs/design/start-up.md](../docs/design/start-up.md#reading-the-disk) says what a start does now. This is why.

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

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### Whose directory it is

Each of the superblock's 48 sectors carries a random directory ID. The ID in the most intact sectors owns the directory. Sectors
with any other ID are damage, whether they came from a peer or from an earlier use of the disk.

If the owner's superblock names another replica or cluster, startup is refused and nothing is changed. So a peer's whole
`superblock` file, which has 32 of the sectors, is refused just as its whole directory would be.

A few slots are weaker evidence, since misdirected writes can fill them. So each directory also has a *mark*, a file whose name
gives its ID, which no fault in a sector can forge. A superblock in three slots or fewer is damage if the mark names another ID,
and is the directory's own if the mark names its ID.

A directory that only an earlier release has written has no mark. Another replica's copies are then
taken for misdirected writes if they fill one slot, or two while the file `superblock` exists, or three while this replica has a slot of its own.

The log is evidence too, because every block names its ledger. A superblock that has three slots or fewer is believed only if
an intact block of the log names the same ledger, or the mark names its ID and the log names no other. One with more is damage if the log and the other superblock file agree on another
ledger. A lone replica has no peer to contradict it, so it also disbelieves a superblock that records no entries beside a log of
another ledger. A superblock that names no founding, as `format` writes it, counts as lost if there is a log beside it.

If unreadable slots could change the result, as they could when only one slot is readable, startup waits. It waits ten seconds if the directory seems to be its own, and
otherwise until the slots can be read.

### Failed reads

A failed read gives no information. It is never taken for zeros, or for an absent file.

| What fails | The replica |
|---|---|
| Opening a file that startup needs, or listing the directory. Anything but a regular file counts as one that cannot be opened | Waits indefinitely |
| Reads that do not matter, because another copy or the log gives the same information | Starts, and rewrites those slots |
| Reads of a note with no other intact copy, or of a pair of side records that could raise its commit point | Waits ten seconds, and then takes them for damaged |
| Reads of both copies of the `wait` note | Waits ten seconds, and until a peer has caught up, or so many are up with their logs that one took part in any wait. If too many have that fault for good, start every replica, and then delete those `wait-*` files |
| Reads without which it is unsure of its head | Waits ten seconds, and until a peer has a log at least as good as its own could have been, or its peers are a trusted set. It then starts as unsure |
| Reads without which it is empty | Waits ten seconds, and until its peers are a trusted set without it (rule 3). It then starts as empty |

While fewer than a majority of the replicas are up with their logs, it waits five seconds more for each lower-numbered one that is not, so that they give up one at a time.

The longest attempt counts for a second at most, since the process may have been paused. While it waits, it refuses calls, answers gossip only with `Opening`, and reads the disk again every 100 ms. Before it gives up on any sector, it writes
zeros to an unused block and reads everything once more. That tells a few bad sectors from a disk that is out of order. A read can
also return wrong bytes with no error, so a doubtful disk is read until two passes agree.

A cluster of one replica has no peers, so it waits indefinitely for an unreadable superblock.

### A lost head

The next superblock would have gone to a known pair of slots. If both still hold an older one, there was no next one. If only one
does, it may have missed the write, so the stamp must agree, or else the newest superblock may be lost. A copy that a misdirected write has left in another
slot, between the slots or in the log near its head is a true version, and is used if it is the newest.

Suppose that the newest superblock may be lost, and can only have recorded that the log grew. Startup then lists the log files, and
reads all of them from the last known head to their ends. Missing files and blank stretches do not stop the scan. It looks for
an end mark, or a block of an abandoned view, since the log would have overwritten either had it grown further.

| It finds | It reports |
|---|---|
| A last batch from its log view, and a mark just after it | That head, even if blocks before it are missing |
| Bad or blank blocks, or half a batch, between that batch and a mark | That head, and a ceiling: how far the log may really have gone |
| No mark beyond the last block, whether zeros, damage or the end of a file are there | That it is empty |

A block counts as intact here if it can be rebuilt from its own bytes. What lies beyond the mark is ignored.

None of this is needed if the last known superblock had promised a view above its log view, because the replica cannot have
acknowledged anything since.

Without the stamp, one destroyed slot beside a torn log write would look the same as a lost superblock write beside damage to an
acknowledged batch. If the stamp is destroyed too, or an earlier release wrote the disk last, the replica assumes the worse.

`crates/sim/tests/start_enumeration/` tries every combination of one and two faults on a replica's last writes, and
`make enumeration` every combination of three. A replica may forget only if its disk is an old one,
and holds no copy of a later superblock.

### What an empty replica reports

Three or five replicas can form a view from a bare majority and an empty replica, once the operator accepts its log (rule 3). If one of that majority is old, the
empty replica's blocks may be the only copy of an acknowledged entry. So at those sizes an empty replica reads the end of its log
files, and finds the intact block that ends a batch with the highest view and index. It goes on over any blocks after it that can be rebuilt from their own bytes. It reports the last batch's view and head, although
it still counts as empty, and promises no view up to that one. The candidate fetches the log by hash, like any other.
If the replica has since skipped to a checkpoint beyond that head, it reports its commit point as the head instead.
The overflow area is read too. A batch whose last hash cannot be worked out is reported by the likeliest one. If that is wrong, the report is set aside (rule 8).
When the empty replica is a candidate, it works the hash out if its blocks follow a voter's log in the same view. Otherwise a cold start waits, unless another replica has that log, it is known to be committed, or the other four of five have their superblocks. `mendlog recover` can use every disk to find the hash.

This is safe because a view has one log, which includes all that earlier views committed. The report is one that an old disk could
have made. If blocks beyond that one cannot be read, the replica first waits ten seconds, as for its superblock.

### An old superblock

A superblock that was restored from a backup looks valid, but the log beside it may go much further. So every startup follows the
hash chain from the stored head for as long as it is unbroken, and takes the last whole batch. If a later view ordered that batch,
that view becomes the log view. If the log went further than a crash could explain, the newest checkpoint on that chain becomes the
commit point. Promises that the superblock has forgotten, and blocks beyond a break in the chain, cannot be recovered this way, and
make it an old disk.
