# B73: two replicas that start together beside a forked store halt a running cluster

**Status:** open, partly fixed

**How it showed.** Found in review of [B72](B72.md), whose fix caused it. A copy had written to the store, from just where the real cluster's current view began. Two backups
restarted, and heard each other's gossip before anyone else's. A minute later, when the rest had found the store forked, every payment was refused with `DATA_LOSS`.

**Cause.** Each took its start for a cold start, so the copy's log looked like proof of old disks. Nobody calls a forked store fit, so nobody outvoted their alarm.

**Fix.** A replica that rejoins a view which it had installed before its restart knows that the cluster has been running, whatever gossip it has.
One that was down when the view began takes its start for a cold one only if the primary's own gossip says that it is not serving either. The primary's
heartbeat already names the processes that voted. Those still need no such gossip, so a majority knows of every cold start, as B72 requires.

To have the primary say that its view began cold would not have helped: that view did, a minute earlier.

What remains: a voter in a running cluster's view change makes the same mistake if it has gossip from no serving replica. But the candidate gossips as soon as it hears
from a new peer, and that goes ahead of its heartbeat on the same connection. If that gossip and every other serving replica's are lost, the voter
chooses the halt, which ends when it restarts. Nothing that a voter is sent says whether the other voters were serving, and later gossip looks the same after a cold start.
If it assumed that they were, old disks could take payments again (B72). A fix needs a new message, in which the candidate says so.

**Test.** `two_replicas_that_restart_beside_a_forked_store_do_not_halt_a_running_cluster`, `two_replicas_that_missed_the_view_do_not_halt_a_running_cluster`,
`two_replicas_that_vote_as_they_start_do_not_take_a_view_change_for_a_cold_start`, `a_halt_by_replicas_that_missed_the_view_ends_when_they_restart`,
`old_disks_stay_halted_if_two_replicas_restart_and_hear_only_each_other`, `old_disks_stay_halted_if_the_primary_of_the_cold_start_fails`,
`a_halt_by_voters_that_missed_all_other_gossip_ends_when_they_restart`. Expected to fail: `known_bug_b73_two_voters_that_miss_all_other_gossip_do_not_halt_a_running_cluster`

**Cost.** None.

**Review.** The voters' halt showed at once in the simulator, so the bug is open again. The fix did not weaken B72: old disks halted in 150 starts of 150, with gossip lost on random links.
