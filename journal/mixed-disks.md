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
