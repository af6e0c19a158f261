# G12: fast clocks that join a cold start late expire holds without a wait

**Status:** fixed

**How it showed.** Six real replicas restarted, four of them with clocks three days fast. The two right ones and two fast ones started first, and served. When the other two joined,
a hold of one day expired. The same six wait, and keep the hold, if they start together.

**Cause.** The wait is judged once, before the start is cleared. Two fast clocks of four are within what the cluster promises to tolerate, so it serves. The next two then look like
an operator who confirms a step by restarting two replicas, or like right clocks that join two slow ones.

**Fix.** A lower bound that is over a day past the last known time is never used, remembered or noted, in a running cluster either. The time is in doubt until the clocks are corrected or the
operator runs `accept-time`. [The design](../leaps-of-time.md) has the other options.

**Test.** `fast_clocks_that_join_a_cold_start_late_expire_no_hold`, `fast_clocks_that_arrive_by_a_rolling_restart_expire_no_hold`, `a_leap_of_the_monotonic_clocks_too_expires_no_hold`,
`a_replica_that_is_rebuilt_during_a_leap_does_not_confirm_it`, `a_primary_that_was_away_from_an_idle_cluster_for_days_sees_no_leap`

**Cost.** Protocol: a new message, `AcceptedTime`, from wire version 12. A step of over a day now needs `accept-time` as well as two restarts.
