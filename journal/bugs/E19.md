# E19: with four replicas and two slow clocks, dated payments are refused and holds do not expire

**Status:** open, untouched

**How it showed.** Four replicas started after three hours, with two clocks two hours slow. `mendlog pay` got `UNAVAILABLE`, and an overdue hold
stayed open.

**Cause.** Two clocks against two leave the time in doubt. Entries are then stamped with the lower bound, and a date is judged by its entry's stamp,
so a right date seems over an hour ahead.

**Fix.** None yet. Stamping with the upper bound would let two fast clocks spoil the log's time for good. A date could be judged by a second time that
the batch carries, which needs a new kind of entry. An overdue hold cannot be told from one that is not due: the replicas see the same things if the
other two clocks are fast.

**Test.** `known_bug_e19_four_replicas_with_two_slow_clocks_serve_dated_payments`

**Cost.** None yet.
