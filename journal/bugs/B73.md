# B73: two replicas that start together beside a forked store halt a running cluster

**Status:** open, partly fixed

**How it showed.** Found in review of [B72](B72.md), whose fix caused it. A copy had written to the store, from just where the real cluster's current view began. Two backups
restarted, and heard each other's gossip before anyone else's. A minute later, when the rest had found the store forked, every payment was refused with `DATA_LOSS`.

**Cause.** Each took its start for a cold start, so the copy's log looked like proof of old disks. Nobody calls a forked store fit, so nobody outvoted their alarm.

**Fix.** A replica that rejoins a view which it had installed before its restart knows that the cluster has been running, whatever gossip it has.

It remains open for replicas that were also down when the view began. They see just what they would in a cold start on old disks in which the primary's gossip is late. To ignore
that case would undo part of B72, and lose payments where this only stalls them. Restarting those replicas ends the halt. Next, have the primary say whether its view began as a cold start.

**Test.** `two_replicas_that_restart_beside_a_forked_store_do_not_halt_a_running_cluster`, `a_halt_by_replicas_that_missed_the_view_ends_when_they_restart`,
`old_disks_stay_halted_if_two_replicas_restart_and_hear_only_each_other`, `known_bug_b73_two_replicas_that_missed_the_view_do_not_halt_a_running_cluster`

**Cost.** None.
