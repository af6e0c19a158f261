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
