# The simulator: what makes a random run worth running

`docs/simulator.md` says what it does. This says why, and what it did badly at first.

## Knowing the truth

A liveness checker is only as good as its idea of when service is owed. There were two ways to get one.

- **A budget**: track every copy, and refuse any fault that would take an entry's last. But a lie that is
  armed now strikes later, a repair may be undone by a power cut, and a replica may be about to truncate the
  copy that the budget is counting on. Each of those is a special case, and each mistake a false alarm.
- **Look, at the moment of asking.** The disk keeps every block twice, as an honest disk would hold it and as
  this one does. Damage is then unlimited. When a calm begins, the simulator works out from the bytes which
  entries its chosen four lack, and puts back exactly those entries' bytes, each on one random holder.

We took the second. It needs a budget only for forgetting, which is what the contract limits. It also lands
on the very edge of the contract without trying, since it puts back no header, no padding and no second
copy. That alone failed 70 of the first 1,500 seeds (the first bug in `simulator-bugs.md`).

Linearizability needs no search here, because every answer names a position. The checker is a sort and one
pass of a plain model, and takes under 2% of a run.

## The first version passed, and proved little

Once its first finds were fixed, the first version passed all but a few seeds in 5,000. Then a reading of
the code and a scripted test both found a way to lose an acknowledged entry that it had not: a rolled-back
primary could lead one view twice. The table of marks had been saying so. In 200 seeds there were 23,290
checkpoints, and 8 truncated tails.

So we broke the protocol in fifteen ways, one at a time, and counted the failures in the same 600 seeds
(stopping after the fourth). The wrong guess had been that enough scattered faults would line up. A rule is
needed only when a bare quorum holds a write, one of them forgets, and the wrong others form the next view.
Two things changed (8a03e47): sieges, which stage exactly that and leave only the details to chance; and
checks on each view's start and each confirmation, which need no later fault to show a mistake to a client.
They were made together, so the figures do not say how much is due to each.

| What was broken | Failed seeds, before | After |
|---|---|---|
| A backup ignores a second proposal of its view (the real bug) | 0 in 600 | 4 in 100 |
| A suspect acks | 1 in 600 | 11 in 19 |
| No round two | 0 in 600 | **0 in 600** |
| A read with no confirmation | 0 in 600 | 4 in 33 |
| A view may be promised twice | 0 in 600 | 4 in 272 |
| The log view is raised before the log is copied | 0 in 600 | 4 in 482 |
| Three suspects are trusted | 0 in 600 | 4 in 240 |
| Replies need not echo the boot | 1 in 600 | 2 in 600 |
| One peer's answer to a poll is enough | 0 in 600 | 4 in 441 |
| Any StartView confirms, listed or not | 0 in 600 | 12 in 15 |
| An empty disk counts as a suspect | 0 in 600 | 4 in 92 |
| A damaged tail is truncated | 4 in 99 | 4 in 267 |
| The longest log is chosen, whatever its log view | 0 in 600 | 5 in 49 |
| A view's log is truncated twice | 0 in 600 | 5 in 189 |
| No grace period | 0 in 600 | 4 in 96 |

Round two needs two replicas to promise, be rolled back and rejoin, one after the other, within one
candidate's patience. Only its scripted test reaches that.

## Speed

The profile is flat. Hashing is 18%, copying 8% and allocation about 12%; the rest is the replica being
polled, and its books. Only a share of messages are encoded and decoded, all of them in one seed of four,
since decoding hashes each block again. A seed of six replicas covers about 19 simulated seconds and 2,300 entries.

A release build ran 120 seeds at 108 times real time on each core, about 170 ms a seed. That was on a
32-core machine shared with other work, at a load of about 50; it has not been measured on a quiet one. Sieges
made a seed about half as long again, and were worth it.

On 24 machines of eight cores, with a thread on each, 4421df0 ran at 107 to 142 times real time, with a median of 118. Walking sets of
replicas by their bits, a one-word key for the queue, and fewer copies and comparisons then gave a tenth more with the same digest (27abd05).
The last run, on 18 such machines, went at 108 to 168, with a median of 130.
At f659242, 100,000 fresh seeds from 2414425040000000 all passed, at 77 times beside much other work; 4,000 more, with the machine to themselves, went at 115.
What is left is the replica's own hashing (21%) and allocation (13%). Remembering which bytes have been verified would
save the most, but the simulator would no longer run the server's own code, so it was not done.

Panics unwind in release builds, so that one failed seed does not end a run of 100,000. Every other command
aborts from a panic hook, as the profile used to have it do.

## Where the simulator was wrong

Each of these failed a seed whose cluster had done nothing wrong.

- The calls that a replica makes as it opens were charged to its first job. On a disk a hundred times slow
  that job took a minute, long after the slowness had ended (0ba9c4a).
- It asked for reads on full disks even with a reserve of 64 KiB, which one rush of writes uses up between
  two looks at the free space. Such seeds were excused (0ba9c4a, narrowed in cb76e07). What they showed is true, though:
  **if most disks run out altogether while writes are under way, reads stop too** until there is room.
- Its patient client retried every 600 ms, and kept step with a link that flapped every 150 (26042cb).
- A trial asked a bare quorum to serve without first seeing to it that they held every entry (8b48dae).
- It began the last scrub while a volume that a lie had just struck was still being written (26042cb). Half a second
  was then too short for a failed write's retry (b104f44).
- It had a witness scrub an entry that it had applied but not yet finished writing (b1017e8).
- Twice it did not know that a disk had a block, since a rollback had put it there and not a write (edf4d03, fe65f21).

## Changes to the checks, and who looked at them

A fault test that is itself wrong is replaced by one as strict, and checked by someone else. An independent reader went
through every change made to a test after it landed, and ran most of the old versions against the later code. None hid a
wrong answer or a lost entry. One was weaker than it had to be.

| Change | Verdict |
|---|---|
| Full disks with a small reserve (0ba9c4a) | **Too weak, and the product has a real limit.** See below |
| A job is charged only for its own calls, and slowed by 2 s at most (0ba9c4a) | Right: a calm must end a slowness. Stalls still make longer waits |
| Uneven retries (26042cb) | Right: the same mean and deadline, and the real client's pauses are uneven too |
| 500 ms before the last scrub (26042cb) | Right: a volume struck while it is being written is for the next scrub to find. `verify` must still find nothing |
| A trial's quorum holds every entry (8b48dae) | Right: it is the contract's own condition |
| `inspect` and `verify` are tried on a committed entry, after a kill (bdf30af) | A little narrower, but it adds a power cut and `verify` for all. The last durable entry, after a power cut, passed too |
| Case 11 outruns a paused replica (4c8748b), a wiped one must adopt (ccd7355), a replica fills after it begins to recompute (7455e38) | Right: the old stories fail now only at setting their scene |
| Case 9 waits 500 ms, and uses no scrub (89f813f) | Stricter in cause and looser in time. Both endings are now kept (f0b3f09) |
| Rules 4 and 9, a lost entry, and other stories retold (72d8146, bdf30af, 18fbda8, 22155d2) | As strict or more. The old ones pass too |
| The relay's stories (fbcfe83), and the pace's bounds (97239ac, 96e33a0) | Stricter, and in step with a changed constant. With no pace the story fails |
| Two tests of exact file lengths use a volume (0ab47ea) | Right: segments now end in zeros, which has its own test |
| A silent backup is still sent batches (c14989c) | Right: the rule was changed on purpose (ea31d52), and the set is still exact |

The full-disk trial had dropped both its checks for a third of all seeds. With them back, seeds 57, 156 and 420 failed at cf12178:
a batch was on a minority, the rest had no room for it, and so no new view could be established to vouch for a read.
The same happens with the default reserve, if something else fills the disks. That is not mended; `docs/operations.md` now says it.
Since cb76e07 such a seed owes the read unless too many disks are past half their reserve, and a refusal must give the right reason.
The reader's first try excused only disks with no block free and no accepted write, and failed 7 of about 7,300 trials: replicas stop growing
at half their reserve, and a dropped checkpoint can make room for a moment. The second passed 7,623, of which 4,333 owed the read.

A second reader, who had written none of them, went through the later changes and the witness's corrections to its own checks.
None hid a wrong answer or a lost entry. Three were looser than they had to be, and are strict again. One bound was widened twice.

| Change | Verdict |
|---|---|
| The witness allows a refused `EXPIRE` (before e23f2e4) | The old check was wrong, since a post can get there first. But the new one **let a hold expire twice.** It no longer does, and a 26th lie shows it (058ce42) |
| The witness times a pause from the oldest write that waits (before e23f2e4) | Right, and it can only show longer pauses. The first forms of these two were never committed, so they were judged from `witness.md` |
| An interrupted lab has not passed; closing reads end at the first empty one (2bb66e6) | Stricter, both: only the last closing read is judged, and an earlier failure now is the last. The patience is still 120 s |
| A network fault on all six cuts each from each (d8465e8) | Stricter: it had cut nothing |
| Porcupine is given writes that were never answered (32a7337) | Right: they may have run. Leaving one unanswered still breaks *answered* |
| The last scrub waits until no volume is being written (b104f44) | Right, but the wait was also **more time to converge.** Convergence is now checked before it (a0f7134) |
| The primary whose acks come too late has a longer timeout, and 15 s for 6 (b599132) | Needed, or a newer rule would hide the one that it tests; it fails without that one. But **the first form passes too,** and is back beside it |
| Three rare seeds are retold as stories (68ddd39) | Stricter, as any change of timing undid the seeds. Each story was seen to fail with its fix taken out, and so was the one about waiting before a splice (ef2d973) |
| An entry is lost only once the witness has recorded it (b1017e8) | Right: a scrub reads what is on the disk. Nothing that is checked afterwards has changed |
| A block that an old image brings back counts as flushed (edf4d03) | Right, and narrow: it is on that disk, and only a rollback can put it there |
| The long row's bound goes from 260 ms to 390, after failing (195389a); it failed again, and the row and the bound both grew (5d33b7c) | **The first widening was no good test:** over twelve seeds that story takes 313 to 482 ms, before the later changes and after, so it passed by luck. The second is sound: 578 ms with the fix and 2,272 without, against 1,040. No promise sets any of these bounds |
| Two candidates with bad links: the stranded entry has a second holder, after failing (07fcd4c) | Right: with one, a candidate rightly won in 29 ms with nothing to fetch. The new form fails without its fix |
| The slow recomputer has 2 s for 4, and a disk less slow (518feec) | Stricter: without the fix it takes 5.5 s, where the first form took 3.8 and passed |
| An entry is found on any disk that has its block intact (fe65f21) | Right: it only finds more places, and `inspect` must still give exactly that one |
| Ruined tails (c2d0989); a faster queue and comparisons (27abd05); two more kinds of message to fuzz (1911550) | More faults, and the same checks |
| A chapter is two chores (58b67b3) | In step with the design, and it now checks their order too |
| Two stories of three sites were given a real transfer ID before they landed (1911550) | Right: one looked up the nil ID, and the other could not make a request with it. The story of the read fails with each of three planted bugs |

A third reader went through the second's own three tightenings, and what else nobody had read.

| Change | Verdict |
|---|---|
| A hold may not expire twice (058ce42) | Stricter: it refuses all that it did, and a second expiry too. The product itself could log a needless expiry, which is now mended ([review.md](review.md#a-third-reading)) |
| Convergence is checked before the wait for volumes (a0f7134) | As strict as before b104f44: it is checked at the same moment, with the same deadline, and again afterwards |
| Both forms of the story of late acks (fcc1ae9) | Stricter than either. The first has its original timeout, 130 ms, and its 200 steps |
| Two tests of operations, edited before they first landed (0741a68) | **They cannot be compared with what they replaced,** since the first forms were never committed, nor was it noted which two they were. So all of `operating.rs` and `certificates.rs` was read against the documents, and nothing was found excused. With a dialler that takes any certificate, a listener that takes any claim, and a pass that never expires, each one's test failed |
| Streams wait in line (f5dec38) | Sound. Each request is counted in and out once, a stream in line always has an answer to wake it, and what is shed was never sent on. A request may stay in line for over its second if nothing wakes the stream, and a cluster that is down may be called overloaded. Both are safe to retry |
| A primary whose batches must be pulled gives way (f659242) | Sound: it changes who leads, and nothing that a view holds. Its patience grows fourfold each time and comes back only with a restart, so after a few such spells a replica is in effect without it |
| A certificate for another cluster is made in a directory of its own (2112a4a) | Changed by this reader, after it failed: `certs` now refuses to mix clusters in one. It is the same certificate from the same CA, and the checks are the same |

A fourth reader, who wrote none of them, went through every change to an existing test from daae7d0 on. None is looser.
Where a row says that a test fails without a fix, the reader took the fix out and ran it.

| Change | Verdict |
|---|---|
| The fuzz input of a snapshot from beyond its checkpoint is replaced (33fe5eb) | Right, and needed: in format 2 the old input passes with the fix taken out. The new one then panics, applying position 65 after 3,316. **Nothing will tell when a format blunts it again,** since `found/` asks only that inputs pass |
| The deadline in the test of a second dead replica is 5.4 s for 7.2 (759cd83) | Stricter: without the fix the first form passed, in 6.0 s, and this one fails. Its neighbour, on a change of primary, fails without its fix too |
| Another cluster's certificate (2112a4a) | As strict. The third reader had judged its own change. It is the same CA and name, and the replica must still log *not in the cluster*, so a refusal for another reason would fail |
| A snapshot's bytes, and ledgers that cannot be (445a63d) | As strict, and still byte for byte. A `held` of 0 is now garbled, where it was a wrong sum; the wrong sum has a test of its own. Six ways to mismatch a roster are new |
| Scans and restores against the model take a random number of accounts from rosters (445a63d) | More cases, and the same comparisons. Nought is still among them |
| The books' files, damage in every kind of volume, and the marks that seeds must reach (445a63d) | Stricter: each now asks for rosters too. Both planted bugs in rosters fail the tests that they name |
| Two tests of checkpoints get larger rosters than the rig's three accounts (445a63d) | As strict: no assertion changed. The backlog's lists its chores exactly, and needs no roster among them. The large ledger's passes with three too |
| Fuzzed volumes are of five kinds for four, in the same 2,000 inputs (445a63d) | Wider, and a fifth thinner for each old kind. Each must still be reached |
| The simulator draws a roster's size from the seed, and reuses spent files (445a63d, d30aa57) | More faults, and the same checks: reuse does not mark a disk as tampered with, so it excuses nothing, and 200 seeds must inject it. It is off on disks that can fill. No planted bug needs it, so it is not known to catch one |
| The client's batching and fail-over (5045ceb); a newcomer's mistakes (7305787); a hold during a replay (c5c1969) | Only additions. The last fails without its fix |
| A hold's deadline is asked for under another name (a54fbd9) | The same assertions |

## Spent files

The server writes a new volume over a removed one's file, and for a while only real power cuts had tried that. Now the simulated
disk does it too (d30aa57). It does so more often than the server, since any size will do, and a power cut may bring the old name back with
the new bytes. 16,000 fresh seeds, from 9100000000 and 9200000000, reused 3.6 million files and all passed. Left out are the space that spent
files take, the ballast, the zeros ahead of the log, and races between threads over one file: those have been read, and have tests on real files.

## Three sites, the shipped timeouts, and records

The deployment that matters commits across sites, where backups count acks and answer writes themselves. Random seeds hardly ran that path: it needs every
round to be slow for four timeouts, and few views in a storm last that long. No seed used the shipped timeout of 130 ms either.

Slow links alone would have run the path in the calms and seldom under faults. Forcing it on always would have left the switch between the two paths untested. So
half of the seeds now have three sites, and they draw the wait before the switch from zero, one and four timeouts. A seed counts as cross-site only if a backup was the first to know of
a commit, and a backup answered a write. Of 3,000 seeds, 1,655 did, and 658 had the shipped timeouts. On a busy machine, 200 seeds took 45.7 s of processor time, against 43.8 s before.

The durability checker asked only that four confirmed replicas had flushed a block. But blocks are flushed before the record, and a restart ignores those beyond the record's head. So it passed
a commit on two acks whenever two more replicas happened to have the blocks. It now decodes each record as it is flushed, and asks for four that cover the commit in one view.
Two planted bugs name the random seeds as their test: a backup that commits on two acks, and acks that do not wait for the record.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### One run

A seed draws its own configuration: sizes, timeouts, latencies, clients, and a *subset* of the faults. The sizes are often tiny,
such as a log file of one block, a segment of two, or no cache, so that every boundary is crossed often. One seed in five uses
the server's default timeouts.

Half of the seeds spread their replicas over three sites.

One disaster in four also has an operator who slips (`slips.rs`): plans are made from disks and stores that are left out, blank, old or a copy's, and none may give up a payment in silence.
One seed in four also starts a cluster with as many wrong disks as the guarantees allow (`wrong_disks.rs`): old ones, and those of a copy that started cold. A test also runs that story with a copy that is made while a batch is in flight.
An operator then does what the status says. In every other run the operator accepts the latest log, and the run fails if the cluster has waited with no cause.
The operator accepts the time too, and the run fails if that was needed although a quorum of clocks was always right.

One seed in eight also runs a second, short story (`crates/sim/src/random/forks.rs`). A copy of the cluster changes views, commits
and prunes on its own, and one of its disks is given to a real replica, with or without a restart and an outage of the archive.
Some seeds also cut the power at the first acknowledgment since the copy was made. Scripted tests leave an entry that has its acks,
and that no disk knows to be committed, with `commit_and_crash` or `hide_commits_from`. `with_commit_records` runs such tests again with the commit recorded and answered.

Another seed in eight runs its cluster a second time, with a statement index.

Fresh seeds are from 10^15 up. In three of four such seeds, the machines keep watermarks, on system disks that no fault touches. One in four also runs a cluster
that uses every feature at once (`members.rs`): changes of members, proposals, denials, limits, settlement, firm holds and attachments. All of it then restarts. Others of those seeds first load an older history among the faults.

Each seed then runs one to three rounds of these phases:

1. **A fault phase,** in which only safety is checked. It is of one of two kinds:
   - *Random faults,* for about three seconds. Some are targeted: at the primary, at a burst of writes, or at a replica that
     has just started a view, taken a checkpoint or found damage.
   - *Quorum stress,* which attacks the view change. In each of 8 to 24 steps only a bare quorum is connected, and it overlaps
     the last one as little as possible. A step ends just as a promise is sent, a view starts or a write commits. Replicas
     then crash together, and disks are wiped or rolled back.
2. **A liveness phase.** The simulator picks a *core* of four replicas (sometimes more) whose disks are not empty. It ends
   transient faults among those only, and restores only the bytes without which some entry would have no intact copy in the
   core. The other replicas stay down, paused, partitioned, slow or full. All other damage stays, and one disk of the core
   may be old. At an odd size the core has one more replica (rule 3), and the stores are healed for a replica that stopped in
   history that has been pruned (rule 17). Within 30 s the core must serve a write and a read, and then do so again.
   In one phase of four it must then serve with slow flushes on some of its disks, sometimes across a view change.
3. **Sometimes a special scenario,** for a case that the guarantees cover only when nothing else is wrong:
   - An entry is destroyed on every disk. Writes must get `DATA_LOSS` and a status must say so, across restarts too. The cluster
     must resume when the bytes are restored on one running replica.
   - Three disks of a bare quorum are rolled back together, with the other replicas running or after a power cut.
   - A majority is formatted, with the rest up, down or partitioned. No second ledger may be founded, and the first must be
     complete when the disks are back.
   - Every disk fills. Writes must get `RESOURCE_EXHAUSTED`, reads must continue, and freeing space must be enough to resume.
     (A reserve smaller than one burst of writes may let a write through. If too many disks have then used half their reserve,
     the read is not required.) If the write is accepted, and a quorum of disks had room during the call or the ten heartbeats
     before it, the disks are filled again. The third such attempt fails the run.

In four seeds of eleven, the operator and the banks also run the scheme: controls, caps, cycles, returns and their reads.
In those runs, one more bank makes a fixed series of calls that meets the rarest refusals: a closed account, and its limits on accounts
and returns.

In three seeds of seven, the operator also keeps changing the banks' limits, often to values that they reach. One
seed in four ends by setting two clocks wrong in the same way and silencing two right ones, usually after a power cut.

A third of the seeds have an archive of one or two buckets, and half of those prune their disks at once or after two seconds. The
buckets' faults go on through the liveness phases, because payments must not depend on them. If a cold start waits for a bucket, the simulated operator mends it, or drops it as an anchor. With three anchors it does nothing for one fault.
Before a special scenario, they are ended
if a replica's catch-up or scrub has gone on for 10 s, history has been pruned, and a replica has reported that it waits for the archive.
For a scrub, the scrubbing replica itself must be waiting at that moment, and not for a block of a segment index that a peer could supply.

Half of the seeds that have an archive then lose every disk, once or twice, in the midst of more faults. They are
restored from buckets that may still be faulty, to any target, with any old disks, and with crashes during the restore.
If a stale listing hid a bucket's last block from every plan so far, the restored cluster may halt. It is then recovered to its own log, and goes on to the final checks.

Finally every replica is started, every client's retries must be answered, and all replicas must converge. Every bucket must then come to hold the whole log.

### Faults

| Kind | Faults |
|---|---|
| Corruption | Flipped bits, garbled sectors, zeroed blocks and unreadable sectors: in the log, in every kind of table and in the superblock; on one replica, on several, or on every copy of one block. Missing, truncated and overlong files. A log file missing from the middle, together with the superblock's file. Superblock sectors from a peer or from an earlier founding. New tables written over recycled files |
| Disk operations | Lost writes. Misdirected writes, onto the superblock too. Misdirected and garbled reads. Failed reads, writes and flushes. Outages on any number of disks, at startup too: hundreds of failed reads in a row, files that cannot be opened, a directory that cannot be listed. Slow, stalled and full disks. One lane of jobs that hangs |
| Crashes | A kill leaves unflushed writes in the page cache. A power cut keeps, drops, reorders or tears them at 512 bytes, or leaves them unreadable or garbled, on any number of disks. It may undo unflushed file creations and removals. Either can fall between any two disk operations of a job, on one replica or on all |
| Lost state | Wiped disks, rolled-back disks, a rolled-back superblock or log alone, lost superblock writes, superblock writes that land on other slots, a superblock destroyed in all its copies, and an erased end of the log beside a damaged superblock |
| Foundings | Crashes, partitions and wiped disks while the cluster is being founded, in a third of the seeds. Disks that are formatted by mistake. Whole disks, files and blocks from an earlier founding under the same name. |
| Network | Loss, delay, duplication, reordering and corruption. Messages of one kind held back, and others replayed long afterwards. A primary isolated with uncommitted writes, whose every copy is sometimes then damaged. Partitions, including one-way and partial ones. Flapping and slow links |
| The archive | Buckets that hang for some replicas, are unreachable, refuse the key or are full. Lost, garbled and unacknowledged puts, garbled gets, false 404s and stale listings. Another ledger's bucket. In the first of two buckets, objects that are lost or corrupted, or all of them |
| Upgrades | In a third of the seeds from 1,000 up: founding with mixed offers of a level, restarts that offer a lower level or the newest, and raises of the level at any moment, even during a rollback. Two disasters in seven begin at the previous level, and are migrated |
| Time | Pauses, with or without the clock stopping. Clocks that drift, and that jump either way by up to a day |
| Clients | Valid and invalid accounts, payments, holds, posts, voids and chains, from the operator and from banks. Look-ups, statements and pages of the log. In a third of the seeds, feed subscribers that fall behind and change replicas. Retries through any replica: concurrent with the original, after a lost reply, long after the answer, and with different contents. One seed in a hundred sends 10,000 entries at once |

Corruption is not limited, because the worst that it may cause is a refusal. Five seeds in six undo just enough of it to leave
each entry one intact copy, so that the run gets further.

Lost state stays within the guarantees: one old disk at a time (outside the special scenario), at least
four disks that are not empty, and no replacement of a disk that holds the last copy of a committed block. A superblock that a
power cut destroyed counts toward those limits only if the disk's superblock or log has other damage too. At most three reads in
a row return wrong bytes without an error.

### What is checked

The checkers are always on, in scripted tests too.

| Guarantee | During the run | At the end |
|---|---|---|
| Durable | Every head that any replica takes for committed lies on one chain. Four caught-up replicas have flushed its blocks and, in one view, a superblock that covers it. Every view starts with all that earlier views committed. A commit point that a replica is the first to show at its start is on its disk. The log is never written beside a superblock that promises end marks. No replica discards a healthy disk | Every acknowledged request is in the log at its position |
| Ordered | No answer is older than anything that any client had seen when the call began. No write gets a position before that | Every read equals the model at its position, which is never inside a request. Time never runs backward |
| Once | Every retry gets the first receipt | No request ran twice. Every `ALREADY_EXISTS` was justified. No transfer whose refusal was final was paid later, or would be |
| Verified | No corrupted message is accepted. A lost entry stops writes | Every entry is one that a client sent, or an expiry that was due. `inspect` points to an entry's own bytes, and `verify` notices one flipped bit in them |
| Convergent | State hashes at one position are equal. `verify` finds nothing after a plain crash | There is one state hash. After a scrub, every committed block is on every disk byte for byte, and `verify` agrees, after a power cut too |
| Wary | No replica counts until it holds all that was committed before it started. No view is started twice | |
| The archive | Only committed blocks are uploaded, and nothing by or to another ledger. When `Archived` commits, every bucket that has not been damaged since really holds those epochs, read back by two replicas | Every bucket alone has the whole log and, if epochs are short, every table of the newest base checkpoint |
| Receipts | No origin gets two signed roots for one size, and nothing uncommitted is signed | Every signed root is that of a tree built from the whole log. Every proof passes the clients' verifier, and shows its caller only what it may see |
| Ledger rules and time | | Every outcome equals the model's, and no hold is overdue. Until a third clock has been wrong, no hold expires early in real time, and the log's time is never over 2 s ahead |
| Levels | No process holds data of a level that it does not offer. A raise is logged only if all have offered it, and written only after the superblock requires it. No release stops without cause | |
| Liveness | Each call gets one reply, in time. The core serves in each liveness phase | Every client is served |

The model (`crates/sim/src/check/model.rs`) is written from `ledger.proto`, and shares no logic with `crates/ledger`. A panic
anywhere in a replica also fails the seed.

### PAR's experiments

Each case stops the cluster, damages it, starts it and sends it one payment, once. A replica that cannot read its superblock waits
for its disk before it takes part, so the payment goes to another. With three replicas the others must wait for it, for ten seconds, and so does the payment. If one of three replicas has lost its superblock, or the only copy of an uncommitted last block, the case
must also wait until the operator has run `accept-log`. If the waiting replica has the only copy of an entry, the payment
may get `DATA_LOSS` meanwhile, and a retry must then succeed with no help.

| Experiment | What a case does |
|---|---|
| Every pattern | Flips a bit in the chosen copies of each entry. When the entries share a block, often no replica has it intact, and it is spliced |
| Damaged, unreadable blocks | Writes four batches of up to 200 payments. Each block is then garbled, zeroed or made unreadable on up to two replicas |
| Crashed and lagging | Runs up to four rounds with one replica down. Half of them end with the primary dying while it has the only copy of an entry. Damages those entries, and committed blocks on all but one holder |
| Damaged snapshots | Leaves replicas at different checkpoints, and garbles half the blocks of all snapshots and manifests. A block with no copy left is recomputed |
| File metadata faults | Makes each file missing, unreadable, short or long on up to two replicas, and the superblock's files on up to one |

`make test` runs every pattern of the first and fourth rows, and a sample of the others except the third.
