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
