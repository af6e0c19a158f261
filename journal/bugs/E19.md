# E19: with four replicas and two slow clocks, dated payments are refused and holds do not expire

**Status:** fixed where the time can be known; otherwise the expiry waits, and the status says why

**How it showed.** Four replicas started after three hours, with two clocks two hours slow. `mendlog pay` got `UNAVAILABLE`, and an overdue hold
stayed open.

**Cause.** Two clocks against two leave the time in doubt. Entries are then stamped with the lower bound, and a date is judged by its entry's stamp,
so a right date seems over an hour ahead. Holds expire by the same bound.

**Fix.** From level 3, the primary logs `AllowDates` for a date that the upper bound finds reasonable, and the payment is served. The horizon's time covers such
dates, so paying at most once still depends on no clock. It cannot be done at level 2: the state machine judges the date, and a later stamp would let two fast clocks and one
wrong date expire holds early.

For holds, each replica remembers the lower bound, advances it by its monotonic clock, and tells its peers. It also keeps the bound in a note on its disk, with the
kernel's boot ID and uptime. A new process on the same kernel adds the time that it was down, so it is enough that one of the two slow machines has not rebooted ([E68](E68.md)).
If both have, or neither had written a note since it booted, the noted bound still holds, and a hold is late by little more than the replicas were down. The new kernel's uptime is not added, since the disk may
have been moved to a machine that was up all along.

**What remains is a wait.** The primary's status says that a hold may be overdue, and names the two steps that settle it. No rule can do better:

- *Time that no monotonic clock saw.* A hold of 90 minutes is placed, and all machines go off. Four return, with two clocks three hours on and two one hour on. Either three hours
  have passed and the hold is overdue, or one has and it is not due. Two clocks are wrong in both cases, and the disks, the monotonic clocks and all messages are the same.
  Clients' dates are no evidence, since a payer gains by an early expiry. Refusing writes would excuse the delay, but any four must serve. So a rule that is never early is late.
  The case that showed the bug is of this kind, because it only sets the clocks. It is also exactly a case with two fast clocks, in which the hold must stay open.
- *Drift.* A monotonic clock may run fast by a thousandth, so the same argument applies to a thousandth of the time since the clocks last agreed: 11 s after three hours.
- *Dates, if the bound lags by over a day.* Every ID must be kept until the lower bound passes its date, or it could be paid twice. So memory limits how far ahead
  a date can be allowed, and with no limit two fast clocks could stop the ID window for good. A day is our choice of that limit.

**Test.** `four_replicas_with_two_slow_clocks_serve_dated_payments`, `a_restarted_primary_learns_the_time_that_its_peers_remember`,
`an_allowed_date_is_behind_every_horizon_that_passes_its_entry`, `a_hold_expires_on_time_after_four_processes_restart_with_two_slow_clocks`,
`a_power_cut_with_two_slow_clocks_of_four_delays_a_hold_by_little_more_than_its_length`, `a_noted_time_that_the_corrected_clocks_contradict_is_dropped`,
`the_uptime_of_another_machine_expires_no_hold`.
The two cases of the proof are `an_expiry_that_two_slow_clocks_of_four_put_in_doubt_waits_and_the_status_says_why` and
`a_hold_does_not_expire_early_after_an_outage_with_two_fast_clocks_of_four`.

**Cost.** Format: control 18, from level 3, and the note `time`, which earlier releases ignore. Its two blocks are written every 5 s while a hold is open, and otherwise every
ten minutes. Protocol: a new message, `KnownTime`, from wire version 11. The first payment with an allowed date waits to be sent again, under a second.
The ID window is longer by the lead of the allowed dates, until they have left it.

**Review.** A payment with an allowed date was paid once through restarts, a rebuild, moves of the horizon and a restore
(`a_payment_with_an_allowed_date_is_paid_once_through_restarts_and_moves_of_the_horizon`). No flaw was found in the proof.
A second review found that the note let two machines with wrong uptimes expire a hold early: [E68](E68.md). It confirmed that the case which only sets the clocks is one of two fast clocks.
