# H20: a restart ends a wait for a log, and loses the payments of a holder that is down

**Status:** fixed

**How it showed.** In the simulator, three old disks left a payment on one replica, and all six waited. That replica went down, and the other five went on waiting.
Then one of the five restarted and campaigned. It started a view without the payment, with no command from the operator. A restart of all five did the same.

**Cause.** The absent witness's report was only in memory. Peers passed it on only while every process that had taken part in the last attempt was still running,
so they stopped at the very moment at which a new process needed it.

**Was it within the bounds?** Three wrong disks among five witnesses are beyond them, and a start that is within them is safe without any earlier report. But no restart
may end a wait, and the status had said that the absent replica's log was protected.

**Fix.** There are three parts, because the next candidate may have a new disk, or may have been down throughout.

- The `wait` note keeps the reports until a view starts. It is written only when some reported log changes.
- Peers pass a wait on whoever has restarted.
- If anyone is absent from a cold start, the candidate first needs a recent testimony from each voter. That overlaps the grace period.

The cost is that a restart no longer makes the cluster forget a copy's disk that has been stopped. Its replica must be started on another directory, or the operator runs `accept-log`.

**Tests.** `rule_8_a_wait_does_not_end_because_every_replica_restarts`, `rule_8_a_wait_does_not_end_because_a_replica_that_has_restarted_campaigns`,
`rule_8_a_wait_does_not_end_because_its_candidate_has_yet_to_hear_of_it`
