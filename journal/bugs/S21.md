# S21: a cold start still waits after a copy's pruned disk has stopped

**Status:** open

**Found by** a scripted simulation. It passes at the parent of 6a218109 (anchors), and fails at that commit. The slow-disk back-off was
a wrong guess: the test passes with it. How anchors change the order of events has not been traced.

**How it shows.** Five real disks and one pruned disk of a copy start while the archive is down. When the archive is back, the copy
stops with `PrunedElsewhere`. The five still refuse writes until the operator runs `accept-log`. Nothing is lost.

**Cause.** A real candidate cannot fetch the copy's log, sets it aside, and ends in a doubt. In the test that happens in views 45, 51
and 56, at 6.1, 8.2 and 10.8 s, and a repeated doubt becomes a wait. The copy stops only at 11.9 s. `Candidacy::absentees` then keeps it
as a departed witness, and does not know why it went. That code is as it was at 24aac7d3, and the test was known to depend on this race:
until db8c18aa it accepted the log if the doubt was confirmed first.

**Why it is not fixed.** The obvious fix drops a witness that has stopped as a copy. But `PrunedElsewhere` rests on the archive's lack
of an epoch. The one right disk would see the same beside five old disks and an old store. Stopping on that evidence loses nothing, but
starting without that disk would. A fix needs a proof that covers this case, and must bring it to every candidate and the note of the wait.

**Test.** `known_bug_s21_a_candidate_does_not_count_voters_whose_commit_points_it_has_pruned` is expected to fail.
`rule_17_a_pruned_copy_never_leads_and_accepting_the_real_log_ends_the_wait` checks the way out, and what the first no longer reaches.
