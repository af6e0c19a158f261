# A second look at how a replica judges its disk

**The problem.** The rules for [starts](judging-a-disk.md), [foundings](foundings.md) and [recovery](recover.md) were each
written against one fault. Somebody who had written none of them read the code for faults in pairs and for operators'
mistakes. Each suspicion became a story in `sim/tests/cluster/mistakes.rs`, or was tried on real processes.

## What broke

| Fault | What happened | Now |
|---|---|---|
| A power cut destroys the record in flight, and the log then gives read errors for over ten seconds, on three disks | Each wrote down a ceiling at the end of its file. No log could reach that, so the cluster was down for good | A replica waits until a peer covers its ceiling |
| Two holders' records are restored from a backup, and four start cold | A start looked only 768 blocks past the head, and only for its own view. Acknowledged entries that were intact on both were dropped | It follows the chain to its end |
| Newly formatted records are copied in beside the logs | The replicas founded a new ledger over them. One such disk of another founding was overwritten too | Such a record counts as lost |
| A forked staging cluster is started with the real `--peers` | The real replicas took its gossip for their peers', and shut those out. Three such peers make a replica exit | Gossip from a process that does not hear us is not compared |
| `recover` is given a forked disk that is ahead | It kept that log, and called it committed | That disk refuses the plan |
| The file `record` of an earlier founding is copied in, or one sector of it is all that is left of the record | The replica took its directory for a foreign one, and never mended | The log's blocks decide |
| A directory, device or pipe has a file's name | `verify` reported damage, or hung | It cannot be opened |

## Choices

| For | Option | Against |
|---|---|---|
| An old record | Count as empty once the log shows that it is old | One old disk must count in a cold start of four |
| | **Take the head from the log** | A start reads all of the log beyond an old record |
| A ceiling from failed reads | Wait for a trusted set, as an empty replica does | Three disks with one bad sector each would stall, though the others have the block |
| | Tell an outage from bad sectors by its extent | An outage can cover as little as a power cut can |
| | **Wait for a peer that covers it** | Gossip has to carry a log view and a length |
| A forked disk in `recover` | Put more hashes in the survey | No bounded survey reaches back to every commit point |
| | **Compare on the disk** | A report from survey files alone can still be wrong, though it cannot be carried out |

## What held

- 300 random mixtures on one or two replicas, each file being from an earlier time, a peer or an earlier founding, or missing.
- Fifteen seconds of failed reads, opens or listings, on three disks or six, running or after a power cut.
- Old records whose checkpoints had long been removed, on three disks.
- On three real processes: a record cut short; files too long, by junk or by a terabyte; junk repair files; log files with
  absurd numbers, with and without a record; and copies of all three directories started beside them, through a restart and
  a rebuild. A directory with a file's name makes the replica wait, and the others serve.
- By reading only: swapped disks, a wrong `--replica`, `--peers` or size, and crashes in `format` and in founding.

Not tried: a full disk at a start, and errors from `rename` and `unlink`.

## Left as it is

These were found by reading, and have no test.

- Two copies of a replica that each hear some of the cluster both count. No replica can see both.
- A working copy of the cluster that has one real address among its own can cost view changes. In a view with the same
  number, its messages can be taken for a peer's. The cure would be to name the process in every message.
- A stray log file far beyond the head counts as debris, so each commit takes a third flush until it is removed.
- `verify`, `inspect` and `recover` do not discount a stray record as a start does, and do not read repair files.

These were taken up later: see [two processes under one number](duplicate-processes.md).

## Wrong guesses

- The story of the outage passed at first. Each attempt read a whole file of bad blocks, and took so long that the replica
  had not yet run out of patience. With small files it failed.
- I expected a replica that hears nobody to be able to halt writes by reporting a lost entry. It reports one only while it is
  in touch with a majority.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### Forked logs

Blocks are chained, so one hash compares two logs up to that block. These checks keep a fork from doing harm:

| Where logs meet | The check |
|---|---|
| Following a view | The view's log must be shown to continue ours: by a batch that chains to it, or by a head from the primary that has our hash. Until then the replica is not *anchored*, and does not truncate, commit, acknowledge or answer reads |
| Acks | One whose hash differs from ours at that length is dropped |
| A view change | The chosen log must chain to the candidate's commit point, and have the hash of every voter's, and of every standing log. A voter is not one of the four while the candidate's hash at its commit point is damaged, or is pruned and neither kept nor read from the archive |
| Pulls | A replica serves batches only once it has been anchored since it started |
| Skipping to a checkpoint | The peer must have been anchored, and must just have confirmed the hash of our commit point. If no peer can, the replica waits, and its status says so |
| Replacing a checkpoint that differs from the peers' | The replacement must have the same head |

A further check detects the fork. Gossip, `Heartbeat`, `Prepare`, `PreVoteOk` and `DoViewChange` name their sender's commit point. Whichever
replica has the longer committed log looks up its own hash there, reading its history if need be, and replies to gossip
with it. A peer that differs is ignored until it has another disk, except that its report still counts in a cold start. A replica stops if it differs
from four peers, or from three of which one is caught up. Three that have all restarted may all have a copy's disks, and only this replica then keeps them from starting a view. Nothing is compared until its sender has echoed our boot ID, since a copy of the cluster that has been given the
real one's addresses can send to it, though it receives nothing. Only hashes from a verified block or the superblock are compared, so damage is never
taken for a fork.

No hash differs if the copy's log only extends the real one, or if the copy has pruned the history in which the real log ends. The
replica on such a disk stops when its peers' gossip shows one of these:

| The peers | Why that cannot be so of a real disk |
|---|---|
| Three are caught up, and their logs are shorter than the commit point that the disk had at startup | One of any three acknowledged those entries, and has forgotten nothing |
| Four have installed a later view without those entries, and no peer has a later log with them | A view starts with every committed entry |
| All five are in an epoch that the disk has pruned, and the archive answers that it has no such epoch | Only archived epochs are pruned |

`crates/replication/src/log/mod.rs`: `Ancestry`; `crates/replica/src/fencing/divergence.rs`.

### Hashes that outlast pruning

Pruning would leave only the archive to compare logs with. So a replica with an archive keeps two kinds of hash in notes:

| Hashes | Noted | So that, with the archive down |
|---|---|---|
| Of 4,096 blocks on each side of every peer's last known commit point | Before they are pruned. The commit point is noted too, once it differs from the replica's own | A replica that was away is confirmed, and rejoins |
| Of the first block of each of the last 1,024 views | When it is committed | A copy's disk is found out, since a copy begins with a view of its own |

A replica that has not been anchored, and has pruned a peer's commit point, sends that peer the last such block or end of an epoch
before that point. If the peer has another hash there, it ignores the replica. A match proves nothing.

A copy that extends the real log keeps the same hashes as the real replicas. So until it is anchored, a replica confirms a peer by a kept
hash only if the archive does not say that it lacks the epoch, and another replica is past its floor, and no more are short of it than past it.
<br>`crates/replica/src/fencing/parting.rs`; `Divergence::kept_hash`.

### An unknown log

A disk that has lost its superblock has no commit point to compare, so it rejoins as empty. Its log may be another cluster's, and hold the last copy of
a payment. So before the replica overwrites an intact block of that log with a different one, it flushes the old block to a file `aside-ID-log-N`, at the offset
that it had in `log-N`. It does the same before it deletes blocks that the cluster has pruned, since it cannot compare those. If there is no room, it waits.
A note records how far the unknown log reaches, until the replica's own log has passed it.

A replica that has lost only its own superblock sets aside only uncommitted blocks, and history that its peers pruned first. No replica deletes the files.
<br>`crates/store/src/set_aside.rs`; `crates/replica/src/fencing/unknown_log.rs`.
