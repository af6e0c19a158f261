# A model of replacing members

**The problem.** [The proposal](seats.md) said that a replacement is one seat restarting with a lost disk, so that `choose` needs no change and there are no joint quorums.
The design review had modelled only joint quorums, and those without damage, empty disks, commit records or lineages.

## The model

`testing/log-choice/seats/` runs the real `choose`. It has 14 members, partitions, restarts, wiped disks, old disks, a destroyed block, and a copy that makes changes of its own.
Every view goes on while its primary runs, and each member counts by the roster that it knows. Applying a roster, hearing of it and storing it are separate steps.
A history has 8 to 77 steps, and ends with 40 starts on any mix of disks, retired ones too.

A start is *within the bounds* if three seated witnesses have right disks, or at most one disk in touch is wrong, and a majority of its voters are not the copy's.
A member stops being a right witness once any disk has put its real retirement in force. Both of those last clauses were added after counter-examples:
a copy made between logging a retirement and committing it can silence the leaver, and a majority of a copy's disks are a working cluster as they always were.

| Seats | Histories | Members seated | Starts within the bounds | Lost, foreign, two clusters, or right disks stuck |
|--:|--:|--:|--:|--:|
| 6 | 200,000 | 201,840 | 5,108,165 | 0 |
| 5 | 200,000 | 164,458 | 5,080,523 | 0 |
| 4 | 200,000 | 95,846 | 5,944,450 | 0 |

It has no messages, timers, reads, unsure disks, or `add` and `remove`. Only `choose` and `Lineage` are the product's code. The rules about rosters are written again in the model,
so the simulator must check that the replica follows them. Three seats were left out: a cold start there needs every seat.

## Drafts that failed

| Draft | Result, with six seats |
|---|---|
| A candidate takes its voters' latest roster, and winning proves it. Unseated witnesses are passed to `choose` too | 324 views under a copy's roster in 30,000 histories. The claimant had retired itself, so its log was never compared |
| Abstain if three members lack any of the claimant's cold starts | In 40,000: 378 stalls of right disks, 50 foreign rosters, 4 losses. A half-finished cold start leaves a name on one disk |
| The roster names the one cold start before it | In 40,000: no stall or loss, and 6 foreign rosters. Two rosters can have one serial |
| Also refuse a roster that seats a retired member. Caught-up members still ignore claims | In 150,000: 15 losses, 20 foreign and 1,087 stalls. One survivor that never restarted insisted on its old roster |
| Only a warm choice ignores claims, but only the candidate weighs them | 1 loss in 200,000. Each voter must weigh them too |

## What each rule prevents

Each row is a test, which leaves that rule out. The last column is the review's trap.

| Without | First failing history | Trap |
|---|--:|---|
| Waiting for four superblocks before filling a seat | A loss in 17,243 | Three of the old members miss a new majority. An old disk catches up with a deposed primary |
| Using a later roster that a witness claims | A loss in 4,331 | Old and retired disks start the old roster again |
| Abstaining when three witnesses lack the roster's cold start | A loss in 14,607 | A copy's change unseats the right witnesses |
| Those three sharing one roster | A stall in 6,650 | Retired members deny real names |
| Storing only a roster that the log has, or a caught-up peer's | A foreign roster in 8,294 | One disk of a copy makes standbys witnesses |
| Ignoring a retired member's acks | A loss in 244 | The lost site stands in for its successors |
| Storing the roster before catching up | A loss, in a scripted history | None. Two rebuilt disks forget the change, and start with the lost site |

Two rules that were argued to be needed were not, in 200,000 histories each of the first draft: a serial on every ack, and the successor's empty mark. Four stayers ack the second control, so
every older view is dead and every earlier entry is on four of their disks.

## Against joint quorums

This comparison is argued, since the model has no joint quorums. They keep the seat's vote during a change. Here, a site that is lost while one seat is vacant leaves three voters,
although the leaver and the successor both run. That lasts two commits and a reopening, and is why serving members go one at a time. After a lost site the four survivors
are all needed either way. The review's correction that retired members must be fenced still holds in one form: two of them and two old disks are a second cluster, as two old disks
of four always were beyond the bounds.
