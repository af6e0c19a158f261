# One record for the whole log

**The problem.** A bad block at the end of the log is either a write that a crash tore, which nobody was told of, or
damage to something acknowledged. Protocol-aware recovery tells them apart with a persist record for each entry, kept
away from the entry. At 150,000 entries a second that is a second log, with its own tears and its own damage.

These options were weighed on paper. Only the last was built, so there are no figures for the others.

| | For | Against |
|---|---|---|
| A record for each entry | The paper's own design | Two more streams of writes, since each is kept twice |
| A ring of records, one for each batch | Every recent block's hash is known at once | A ring to recover, and the chain is still needed where the ring is damaged |
| **One record that names the head** | Blocks are chained, so one hash vouches for all; a fixed 500 bytes | Hashes are learned backward, so damaged blocks are mended one after another |

The cost of going backward turned out small: twelve entries each destroyed on five replicas were mended, and a write
taken, 0.1 s after the start, at 4.5 KB fetched a block. For a missing file, each block that is bad right after the last
asks for four times as many of its ancestors.

The record names two heads, the end of the log and the commit point. The first design had only the first, and then one
damaged block that was never committed would have left everything before it unvouched for. With two, the committed log is
checked on its own, and what lies beyond is a *hole* that the next view's log fills.

**No peer can mend the record**, so it is cheap to be extravagant: each sector of a block is a whole copy, each block has
a twin, odd and even records take turns, and any change but growth also goes to a second file. `docs/format.md` has the table.

**Wrong guesses.**
- I thought that a replica which had lost its newest record *and* a block beyond the older one could simply count as
  empty: safe, and a triple fault. It is safe, but the same thing on three replicas wedged the cluster, so rule 14's
  "head unknown" had to be built after all ([review.md](review.md)).
- I had a backup ignore a proposal for the view that it already followed, as a late echo. It was the one bug so far that
  could lose an acknowledged entry: the silence let a rolled-back primary lead the same view twice.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### Checkpoints and history

"The log" in these rules is the log after a checkpoint. A replica is caught up only when it holds a complete checkpoint and has
verified the last 16 MiB of its log. One that was empty or has a gap must have verified all its log after the checkpoint. Any
other verifies the rest in the background: a bad block there is damage, which changes no head that it reports or acknowledges
(rule 13). A disk that is too full to finish a state transfer needs no checkpoint, unless it was empty: it is then like a replica that
skipped to one without restarting. Once it has room again, it acks nothing until it has the checkpoint and the log after it. History that it lacks is a *gap*. A gap is stored in the superblock, fetched later, and never reported as absent.
<br>`Applier::may_count`, `crates/replica/src/apply/log_check.rs`, `StateTransfer`.

### The protocol's refinements

The rules were first checked on an abstract model, with a persist record for each entry and no timers or checkpoints. The code
differs from that model in the following ways. Each rests on the argument given here and on the simulator.

**One head, instead of a persist record for each entry.** PAR uses its records to tell a torn write from damage, and to know what
to ask for. The head does both. Its count says which blocks may have been acknowledged, and its hash identifies the last block,
which identifies its parent. The cost is that a damaged block hides the hashes of the blocks before it, so after a start they
are repaired newest first.

**Holes.** For the same reason, damage after the commit point leaves a stretch of blocks whose hashes are unknown, called a
*hole*. The replica does not truncate it, because the blocks may have been acknowledged. It does not acknowledge it either, but
still reports its head. When a view starts, that view's blocks are written over the hole. If they are the same blocks, nothing
is lost. If they differ, the view has left ours out, which proves that they were never committed, and the log is truncated when
the copy reaches a block whose hash is known. A crash in between leaves a hole again, or a head that no longer chains to the commit
point and is truncated at the next start. The hole is truncated at once at a batch that was written in a view later than the
replica's log view, because the replica cannot have acknowledged that batch or any after it.
<br>`Uncommitted::Hole`, `Log::on_checked`, `Log::supersedes_hole`.

**Recovering the head (rule 14).** Superblocks alternate between two pairs of slots, and also go to a spare pair in another file
whenever more than the head changes. So the readable slots show whether a later superblock may be missing, and whether it could
have recorded anything but growth of the log. After a view is installed, the log grows only by that view's blocks, and a view has
one log. So the last block that is stamped with the log view and ends a batch is a true head of that log, whatever lies before it.
If the end mark does not follow that block at once, the mark's place is a *ceiling* on what the replica can have acknowledged, and the
replica is *unsure*. A report from the same view that reaches the ceiling has all that the lost head had. Beside such a report, or if
its log could not stand at any length, the unsure replica counts as an ordinary suspect. A replica whose superblock is intact also keeps the whole
batches that follow its head, if they are from its log view or a later one. They may prove that an unsure peer lost nothing, and
the superblock may be an old one.

**Round two comes after the fetch.** It only has to come after the last counted promise and before the view starts. A fetch changes
nothing on the candidate's disk, and may need more promises if a report is set aside. By coming last, one round covers them all.

**The candidate installs its view only once it is elected.** It keeps the fetched blocks in memory, and then copies from them under
rule 9 as a backup would. So an attempt can be abandoned at any point.

**Backups pull from one another.** A peer serves only blocks that it has matched in the asker's view, or that it knows to be
committed while it has seen no later view. Both are part of that view's log. It withholds later commits, because the asker would
acknowledge them to a deposed primary as that primary's own. A batch is accepted only if it chains to the last matched one.
<br>`BlockServer::on_pull`, `LogPuller`.

**Backups relay large batches.** The primary sends a large batch to one backup, which sends it to the others. A relayed batch is
treated like a pulled one: it is accepted only in the view that it names, and only if it chains. It does not count as hearing
from the primary, and acks go directly to the primary. Across sites, each other site has a relay of its own.
flow-control.md says when relays are used.
<br>`crates/replication/src/log/relay.rs`.

**Distant backups count for themselves.** While a majority is slow to answer its heartbeats, the primary sends every backup its own ack and record, and the
backups send theirs to one another. A backup records what four have acked in its view, and commits what four have recorded, but no further than the
primary's ack. The primary also tells each frontend where its writes are in a batch, so that the frontend answers from its own state machine.
A payment then takes one round trip through the primary's site, and one and a half through another. With a site down, the far site takes two.
The primary still asks for records and sends answers, so these messages may all be lost.
<br>`Backup::count`, `Primary::share`, `BatchSlots`.

**The fourth ack is also a record.** If three other replicas have acked a batch, the superblock that acks it records it as committed too. The record is true as soon as it
exists, since the same sector is the fourth ack. So the slowest disk that a commit needs makes two writes for it, and not three. A batch that four replicas have merely
flushed may not be recorded: two damaged tails could then let a later view drop it, and the record would contradict that view.
<br>`lacks_only_ack_of` in `crates/vsr/src/commit.rs`.

**A read covers what a backup may have applied.** A backup may be ahead of the primary, because it counts records or has restarted and applied its own (rule 17).
So the primary's read index needs one more condition. Either the primary has committed all that it had acked to the backups, or knew four replicas to have acked, when the read arrived.
Or three replicas are known to have recorded nothing beyond the commit point: backups that confirmed the read while acking no more, and the primary if it has counted no more.
Every majority includes one of those three. In case that one has a clone, a fourth must have recorded no more, which the primary asks with `CheckRecord`. The second condition keeps reads going when full disks leave a batch uncommitted. If too many replicas are silent as well, only a
view change can settle that batch, so the primary resigns even though writes are halted.
<br>`Primary::grant_reads`, `Primary::backup_may_be_ahead`.

**Skipping to a checkpoint.** A backup that is far behind moves its head to a peer's checkpoint, under the same condition about
views as for a pull. The checkpoint is committed and lies beyond the backup's head, so everything that the backup held is either
in that history or was never committed. A caught-up replica stays caught up, and keeps acknowledging before it has fetched the
checkpoint. That is safe because what it acknowledges lies after the checkpoint and is on its disk, and the head that it reports
covers all that it ever acknowledged. It answers no read until its state machine is loaded.
<br>`Log::skip_to_checkpoint`.

**Skipping to the commit point.** Commits do not wait for a backup that has only lagged to copy what is already committed. If gossip shows no majority without it, and it lacks
over 16 MiB, it moves its head to the commit point that its primary has announced. It records the stretch as a gap, acks new batches, and fetches the stretch backward
by hash, or takes a checkpoint if that is cheaper. To the rules it is a replica that copied those blocks and found them damaged. Its head covers all that it ever acked, and its
commit point covers the stretch, so no view can drop any of it. Until it has the stretch, it shows as recovering, answers no read, and is unfit to lead.

A hash must have shown that the view's log extends its own, and it must have the primary's roster. A caught-up peer must have applied that far, and gives it the level (rule 18).
A replica that has restarted may have lost its copies of those entries. So it skips nothing until it has held a checkpoint and the log after it, and commits wait for that.
<br>`Shortage`, `Log::skip_to_commit`, `Replication::is_whole`.

**Vouching.** A new view answers no read until four replicas have acked its starting log, and a full disk may have no room for that log.
Such a replica fetches only the blocks after the commit point, and flushes them to an *overflow area* that was allocated in advance. It then
records the view and its starting head in the superblock, and acks that head. Until it installs a view, it reports them in place of its own log view and head,
and serves the blocks by hash. It records there too that the head is committed (rule 17), and reports that. A candidate that has failed four times may fetch as much as an overflow area holds,
since no log may reach that commit point. So every entry is still flushed on four disks before it commits, and every trusted set has a report that covers it. To the rules, the
replica looks like one that installed the view and whose older blocks are damaged: if nobody in reach has them, the view change waits. It
catches up under rules 10 and 11 by vouching. An empty replica does not vouch, nor one whose committed log has not been compared with the view's, or that has yet to note its addresses (rule 17).
The area is read wherever the log's end is: by a candidate's own fetch, for an empty replica's report (rule 3), and by `recover` and `restore --salvage`.
Those two prefer its block to one of an earlier view in the log, which can only have been abandoned. A damaged block of the area is spliced like one of the log.
A replica that had no room for the raise takes the level from its primary.
It also vouches for a view whose uncommitted blocks hold the raise, once its superblock requires that level.

A replica whose log write is refused for lack of room reports without waiting for that write (rule 5). If the write succeeds later, it is not acked in the old view.
<br>`Overflow`, `Replica::poll_overflow`, `Common::install`, `Common::report`.

**Pre-vote.** A replica raises the view only when four replicas have lost their primary, so one that is partitioned or restarting
disturbs nobody. Replicas campaign in turn. One that is far behind, or still loading its state, leaves the lead to others. Safety
does not depend on any of this.

**Back-off.** The timeout of each step of a view change doubles with every second failure, up to sixteen times. A failure is an
abandoned attempt, or a `PreVoteOk` that arrives too late to use. The wait for a silent peer also grows, up to eight timeouts,
while three replicas each see three of their peers repeatedly fall silent and return. It shrinks again half a minute after that stops.
