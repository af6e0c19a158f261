# B73: two replicas that start together beside a forked store halt a running cluster

**Status:** fixed by a change of the promise; the start still waits

**Closed by [the cold start's wait](../cold-start.md).** No replica guesses from gossip any more, and three processes that have served always clear a view. The scenario of the expected failure still does not serve unaided: every `Clearance` message is lost until all the serving processes have restarted. That is now a cold start by definition, and waits with a named command. Test: `a_cluster_whose_serving_voters_all_restart_unheard_has_started_cold`.
The rest of this page describes the earlier, partial fix.

**How it showed.** Found in review of [B72](B72.md), whose fix caused it. A copy had written to the store, from just where the real cluster's current view began. Two backups
restarted, and heard each other's gossip before anyone else's. A minute later, when the rest had found the store forked, every payment was refused with `DATA_LOSS`.

**Cause.** Each took its start for a cold start, so the copy's log looked like proof of old disks. Nobody calls a forked store fit, so nobody outvoted their alarm.

**Fix.** A replica that rejoins a view which it had installed before its restart knows that the cluster has been running, whatever gossip it has.
One that was down when the view began takes its start for a cold one only if the primary's own gossip says that it is not serving either. The primary's
heartbeat already names the processes that voted. Those still need no such gossip, so a majority knows of every cold start, as B72 requires.

To have the primary say that its view began cold would not have helped: that view did, a minute earlier.

A voter in a running cluster's view change made the same mistake if all gossip from the serving replicas was lost. So a replica now says since which view it has been serving:
to the peers that are starting when it votes, and in reply to any gossip that raises the alarm. A hearer forgets its cold start if that process voted in the view, and served
before it. The lost gossip would have told it as much, so this does not weaken B72. A replica that suspects old disks says nothing, and a non-voter's word does not count.

What is left is the halt under Cost. A voter that has restarted no longer knows whether its view began cold. Only a record on its disk could tell it, which is a new format, and
an old disk would bring back an old record. That was not tried, since a mistake would lift the halt of old disks.

**Test.** `two_replicas_that_restart_beside_a_forked_store_do_not_halt_a_running_cluster` (deleted in 6a218109), `two_replicas_that_missed_the_view_do_not_halt_a_running_cluster`,
`two_replicas_that_vote_as_they_start_do_not_take_a_view_change_for_a_cold_start`, `a_halt_by_replicas_that_missed_the_view_ends_when_they_restart`,
`old_disks_stay_halted_if_two_replicas_restart_and_hear_only_each_other`, `old_disks_stay_halted_if_the_primary_of_the_cold_start_fails`,
`a_halt_by_voters_that_missed_all_other_gossip_ends_when_they_restart`,
`two_voters_that_miss_all_other_gossip_do_not_halt_a_running_cluster`, `voters_that_hear_of_the_running_cluster_late_end_their_halt` (deleted in c1457914),
`a_replica_that_was_serving_but_did_not_vote_does_not_lift_the_halt_of_old_disks`, `a_halt_that_outlasts_the_serving_voters_ends_when_the_alarmed_replicas_restart` (deleted in c1457914).
Still failing: `known_bug_b73_a_running_cluster_is_not_halted_if_its_serving_voters_restart_unheard` (deleted in c1457914)

**Cost.** A message at wire version 11. If it is lost too, payments are refused until one arrives. If every voter that was serving restarts before then, a majority has restarted,
nothing tells that from a cold start, and the halt lasts until the alarmed replicas restart. Replicas of the previous release do not send it.

**Review.** The voters' halt showed at once in the simulator, and has since been fixed as above. The first fix did not weaken B72: old disks halted in 150 starts of 150, with gossip lost on random links.
`ServingSince` did not lift the halt when a second view followed the cold start: `old_disks_stay_halted_if_the_first_voters_reach_the_store_after_a_second_view`.
