# S21: a cold start still waits after a copy's pruned disk has stopped

**Status:** fixed

**Found by** a scripted simulation. It passes at the parent of 6a218109 (anchors), and fails at that commit. The slow-disk back-off was
a wrong guess: the test passes with it. How anchors change the order of events has not been traced.

**How it shows.** Five real disks and one pruned disk of a copy start while the archive is down. When the archive is back, the copy
stops with `PrunedElsewhere`. The five still refuse writes until the operator runs `accept-log`. Nothing is lost.

**Cause.** A real candidate cannot fetch the copy's log, sets it aside, and ends in a doubt. In the test that happens in views 45, 51
and 56, at 6.1, 8.2 and 10.8 s, and a repeated doubt becomes a wait. The copy stops only at 11.9 s. `Candidacy::absentees` then keeps it
as a departed witness, and does not know why it went. That code is as it was at 24aac7d3, and the test was known to depend on this race:
until db8c18aa it accepted the log if the doubt was confirmed first.

**Fix.** A replica that is about to stop with `PrunedElsewhere` first tells its peers, in a `Withdrawn` message, and they no longer keep it as a departed witness. If that message is lost, the wait goes on as before.

**Why that is safe.** The worry was that the one right disk would see the same evidence beside five old disks and an old store. It would, but with the archive up it already stopped before any doubt was confirmed, and the five served.
So the wait protected that history only if the archive happened to be down for the first seconds. The history also breaks two assumptions of the fault model at once.

**Test.** `rule_17_a_candidate_does_not_count_voters_whose_commit_points_it_has_pruned`. The two tests in which the operator ends this wait now lose the message.
