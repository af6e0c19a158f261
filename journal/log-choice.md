# One rule for choosing a log

## The problem

The candidate took the highest (log view, length), and then applied six special cases, each added for one bug with a copy's disk: `tail`, `extend`, `base_of`,
`outranked_majority`, and two more in `Replica::poll_fetch`. A review (issue 37) showed that they did not add up to the promised bound. With all six up, two wrong
disks and two that were behind ignored the two real holders as forked, and started without a recorded payment. A30, A31 and A182 were listed as impossible to
fix, each on the assumption that a start must serve. The owner decided that it may wait.

## What was built

`vsr::choose`, a pure function ([the rule](../docs/design/protocol.md#choosing-a-log)). The design is the review's, in which the rules are numbered N1 to N15. The commit records stay.

### Which of the review's rules are needed beside commit records

None of N12 to N15 is needed within the bounds. They differ beyond them, so the question was which ones keep the new rule from being worse there than the old code.
These are from the review's own model, with records on: 3,402,000 starts of six replicas with any number of wrong disks. The old code loses a payment in 419,084.

| Rules | Lose a payment | Only the new rule loses one that a disk in touch holds | Only the new rule takes a copy's |
|---|--:|--:|--:|
| N3 to N11, without A181's wait | 273,875 | 532 | 15,024 |
| N3 to N11 | 267,838 | 508 | 10,722 |
| and N14 (keep a half-copied log) | 267,838 | 508 | 10,722 |
| and N15 (keep the highest-ranking log), with or without N14 | 266,766 | 126 | 4,752 |
| and N12, N13 (rolls, disowned names) | 236,903 | 12 | 35 |

**N14 is left out.** It changes nothing with six replicas, and 48 of 3,240,000 starts with five. The rest are built. N13 is weaker than in that table: the review has each voter flush the name
before round two, which is one more flush in every cold start. Here a roll is filled from gossip, about 100 ms after the view starts.

### Our own model

`testing/log-choice` calls the real function, and lets it learn about a log only by examining it. It is random, not exhaustive.

With 100,000 histories at each size, no start within the bounds lost an entry, took a copy's, or waited with nothing wrong. The histories are hostile, so these are not likelihoods.

| Replicas | Within the bounds: served | waited | Beyond them: lost an entry | took a copy's | served rightly | waited |
|---|--:|--:|--:|--:|--:|--:|
| 6 | 2,714,889 | 638,086 | 22,012 | 15,363 | 435,822 | 568,328 |
| 6, with no rolls | 2,759,891 | 593,249 | 25,520 | 18,033 | 449,528 | 548,282 |
| 5 | 2,472,604 | 678,533 | 29,998 | 25,955 | 613,683 | 571,183 |
| 3 | 2,382,373 | 876,939 | 65,904 | 30,898 | 551,418 | 479,890 |

It finds a loss if forked peers are not heard, and a copy's entry if starts have no names.

It found one bug in my first version, with three replicas only (26 of 4.9 million starts). An unsure replica that only a copy's view covered was not counted, but the
exception for a bare majority then let the other two go on without it.

It also showed one loss in 3.3 million starts of three that I judged to be the model's fault, and I changed the model. A replica had caught up from an old disk without recording any commit point.
A second old disk, and damage to the entry's last copy, then hid an acknowledged entry. A real replica writes the heartbeat's commit point in the superblock that has its new head, so the model now does too.
The exception for a bare majority beside a damaged block depends on that.

## Decisions that the review left open

- **Who compares the logs.** Each replica could have answered for its own log, which needs a new exchange and does not work beside the previous release. Instead the candidate fetches each
  standing log in turn, and assumes support where it cannot tell. An ordinary start still fetches one log.
- **How names travel.** `Report` is frozen on the wire. A separate message could arrive after the vote or the heartbeat, and a backup that had accepted blocks could then never
  write them. So `WithLineage` wraps those two messages, and a heartbeat is wrapped only until its receiver has said that it has the lineage.
- **A missing note.** "No opinion" would have left an upgraded cluster unprotected until each replica had been through a cold start, and "lacks everything" would have made a rollback
  of the release cause waits. A lineage instead says from which view it is complete. That also lets the list be capped at 200 names.
- **The failover path.** Only a change of names waits for the note. Below level 4 the note is also rewritten after each view, without waiting, so that a start can tell whether the previous
  release has run since. A power cut in those few milliseconds costs that replica its opinion of earlier names.
- **A restart ended the wait.** In the review, the operator ends a wait by stopping the copy's replica. My test that restarted the last real holder during a wait lost the payment,
  since the other five cannot tell that from stopping a copy. So a witness that leaves is still heard (`Part::Departed`). The cost is that stopping a copy's replica is often no longer enough:
  the operator starts it again on another directory, or runs `accept-log`. A doubt must appear in two attempts before it sticks, or one lost message could have left a sound cluster waiting.
  At first the reports were kept only in memory, on the argument that a start without the holder is beyond the bounds anyway. A review showed that one restart
  could then end the wait, so they are now in a note ([H20](bugs/H20.md)).
- **A31.** The one-line fix would also have stopped three replicas when one has a damaged uncommitted block. That replica still has its commit point, which exposes an old disk, so only an empty or unsure one causes the wait.
- **A182.** Renaming the whole log would need twice the space, and copying it would take hours. Asking the peers for the fork point needs the archive if they have pruned. Comparing at the moment of
  overwriting needs neither, and costs one read for each write within the unknown range.

## Checks

The audit's `scenario all` passed twice. 390 seeds of `simulate_wrong_disks` passed. A cluster under load was rolled from the released binary, back and forward again,
started cold in mixed fours, and raised: every payment was kept, and the slowest during the rolling restarts took 0.15 s (debug build, busy machine). The cost of a cold start's two extra flushes was not measured.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### Lineages

In a cold start, a copy that extends an idle cluster's log has the same blocks as the last holder of entries that old disks have lost. But the
copy has been through a cold start of its own. So each cold start has a *name*: its view and the candidate's boot ID. A *lineage* is a set of names.

| Who | Has these names |
|---|---|
| A view | Those of the report that it chose. A cold start leaves out any that three witnesses lack, and adds its own. Otherwise a copy's harmless disk would give its name to the real disks, and a second one could then bring in a payment |
| A replica | It adds a view's names to a note before it stores that view's blocks, and drops the others once it has installed the view. A view with no new name waits for no write |

No view starts from a log whose holder has a name that three witnesses lack, unless the log's last block is from an earlier view than that name.
Three old disks can look the same, so the start waits, and does not leave that log out.

Each name also has a *roll* of the replicas that are known to have flushed it. A name is *disowned* if a witness on its roll has never seen it. That proves that some
disk is wrong, so the choice then trusts no rank to drop a log. This matters only beyond the bounds, where it turns some wrong starts into waits.

A replica does not lack a name that it may have missed: one from before its log view, if its note is lost or an earlier release has led or run on its disk since,
or one older than the last 200. A recovery or a restore begins a new lineage.
<br>`crates/vsr/src/lineage.rs`; `crates/replica/src/fencing/lineage.rs`.

### Environments

Lineages do not expose a copy that was cloned with its memory, that ran an earlier release, or whose disks are half of those in a start. What
is not copied with the disks is the *environment*: a digest of `--peers` and of the key of the CA that issued the replica's certificate, taken at each start. Once a replica is
anchored in a view, it notes its environment before it stores anything, and from then on notes those that its peers have flushed. A peer that
sees that its own is unknown repeats it at once, and a replica that is being rebuilt does not count until it has noted those of the peers in touch. After a change, the superblocks that
follow record it too, and overrule a note from before it.

A replica has *moved* if it starts in another environment than its note says. Each replica in touch, itself included, then has an opinion of that last one:

| Opinion | If it |
|---|---|
| Knows it | Has noted that replica in it, or last ran in it, or runs in it now |
| Denies it | Has noted that replica in another, or has not moved itself |
| None | Has no note, or runs an earlier release |

The replica is *doubted* if at least as many deny as know. A candidate also doubts a voter until it has said where it ran. Unless three caught-up
replicas settle the choice (rule 8), the best log is chosen from those that are not doubted. If a doubted one outranks it, differs from it, and goes beyond
what the others know to be committed, no view forms until the operator decides. It is not simply left out, because it may be the real cluster's.

`mendlog recover` and `restore --salvage` compare the notes in the same way, and refuse a log whose end is only on doubted disks.

One change of addresses or of the CA, rolling or all at once, is known to every disk. After two changes, a new view may wait for a disk that has seen
the first. Nothing is lost either way, and the status says what to do.
<br>`crates/replica/src/fencing/environment.rs`; `latest` in `crates/vsr/src/choose.rs`.

### Choosing a log

One pure function, `choose` in `crates/vsr/src/choose.rs`, takes the reports and what hashes have shown of them. It returns a log, a log to fetch
and compare first, or a doubt. A report's *rank* is its (log view, length). In a cold start:

1. A witness *supports* a log if it does not outrank that log, and the log includes its commit point. An inclusion that is unknown is assumed.
2. A log *stands* if three witnesses support it and no caught-up one objects, or if all who object are doubted.
   A peer whose committed log has forked from the candidate's gives no promise, but is still a witness. An empty replica's log may stand, but it supports none.
3. The longest standing log is chosen, unless there is one of the doubts below.

**Why that loses nothing.** Any three right witnesses include one of the four that acknowledged an entry. So the highest-ranking right witness has
every acknowledged entry, the other two support it, and its log stands. This assumes nothing about the wrong disks.

**Why right disks do not wait.** A primary orders nothing until four replicas have installed its view. So at most two disks are behind the last
such view, and their logs cannot stand. Every other log is a prefix of that view's, and every other disk has its names.

| Doubt | No view forms if | It takes |
|---|---|---|
| `Conflict` | The longest standing log is not shown to include every standing log, every voter's commit point and the highest-ranking log. If its holder has a disowned name, it must be the highest-ranking log, and include every reported log that four commit points do not contradict | A wrong disk |
| `LacksCommit` | The highest-ranking log is shorter than a voter's commit point. A log that three lower-ranking voters contradict in that way is ignored instead | A copy's disk |
| `UnknownStart` | The log has entries from after a cold start that three witnesses lack (rule 19). Or a voter has committed entries that three sound voters lack, and that no watermark reaches | A wrong disk, or one that has lost writes |
| `OtherEnvironment` | Only doubted disks hold the log, or a doubted one outranks it and may have more | A copy's disk, or two changes of addresses |
| `BareMajority` | Three or five replicas have all reported, and all but a bare majority are empty, or end in a block that is intact nowhere (rule 3) | An empty disk, or damage |
| `LostTail` | Too few replicas count, because a standing log is set aside or a replica is unsure, and only a later view's report covers it. That view might be a copy's. An unsure replica counts beside a report from its own view that reaches its ceiling, or if all but two witnesses have later views | Damage, beside a view that four replicas never installed |

A doubt that two attempts share is a *wait*, and every replica's status shows it. It ends when more replicas or other disks settle it, or when
the operator runs `mendlog accept-log`. That starts one view from the highest-ranking voter's log, with its whole
lineage, which is safe beside old disks. It is not offered while commit points contradict that log, since only a copy causes that.

A witness that goes down during a wait is still heard, by its last report, until it reports again. Otherwise a restart of the last right holder would
end the wait. Its report is dropped only if four replicas have a later view without its commit point, which also makes it stop (rule 17). Each replica keeps the reports in a note until a view starts, and passes them to its peers. So in a cold start
from which any replica is absent, the candidate chooses only once every voter has told it of any wait.

`testing/log-choice/` runs `choose` on the disks of a model cluster, its snapshots and a copy of it.
