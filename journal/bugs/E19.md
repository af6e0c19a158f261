# E19: with four replicas and two slow clocks, dated payments are refused and holds do not expire

**Status:** open, partly fixed

**How it showed.** Four replicas started after three hours, with two clocks two hours slow. `mendlog pay` got `UNAVAILABLE`, and an overdue hold
stayed open.

**Cause.** Two clocks against two leave the time in doubt. Entries are then stamped with the lower bound, and a date is judged by its entry's stamp,
so a right date seems over an hour ahead. Holds expire by the same bound.

**Fix.** From level 3, the primary logs `AllowDates` for a date that the upper bound finds reasonable, and the payment is served. The horizon's time covers such
dates, so paying at most once still depends on no clock. It cannot be done at level 2: the state machine judges the date, and a later stamp would let two fast clocks and one
wrong date expire holds early. An allowance reaches at most a day ahead. Every ID must be kept until the lower bound passes its date, so without a limit two fast clocks
could stop the ID window for good.

For holds, a replica that kept running now tells its peers the lower bound that it remembers. So holds are late only if all four have restarted, or by a thousandth of the time that the doubt lasts.

**That remainder cannot be fixed** after a power cut. A hold of 90 minutes is placed, and all machines go off. Four return, with two clocks three hours on and two one hour on. Either three hours
have passed and the hold is overdue, or one has and it is not due. Two clocks are wrong in both cases, and the disks, the monotonic clocks and all messages are the same.
Clients' dates are no evidence, since a payer gains by an early expiry. So a rule that is never early is late. If only the processes restarted, the machines' monotonic clocks
could tell, given a stored reading and the kernel's boot ID. That is not built, and would not help the case that showed the bug: its three hours pass on no monotonic clock.

**Test.** `four_replicas_with_two_slow_clocks_serve_dated_payments`, `a_restarted_primary_learns_the_time_that_its_peers_remember`,
`an_allowed_date_is_behind_every_horizon_that_passes_its_entry`. The two cases of the proof are
`known_bug_e19_a_hold_expires_on_time_after_four_restart_with_two_slow_clocks` and `a_hold_does_not_expire_early_after_four_restart_with_two_fast_clocks`.

**Cost.** Format: control 18, from level 3. Protocol: a new message, `KnownTime`, from wire version 11. The first such payment waits to be sent again, under a second.
The ID window is longer by the lead of the allowed dates, until they have left it.

**Review.** A payment with an allowed date was paid once through restarts, a rebuild, moves of the horizon and a restore
(`a_payment_with_an_allowed_date_is_paid_once_through_restarts_and_moves_of_the_horizon`). No flaw was found in the proof.
