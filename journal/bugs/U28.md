# U28: reads by time left out payments from before that time

**Status:** fixed

An independent test of 0.6.0 found it. `export --at` exited with 0 and lacked a payment that had been stamped before the cut-off, because three disks had stalled, or because the exporting machine's clock was fast. `statement --until`, `find --until` and `position-at` did the same.

An entry gets its time before it commits, and the commands compared the time only with their own clocks.

Every read that claims to be complete up to a time now waits until a later entry has been applied, or fails. [The design](../final-times.md) has the options and the costs.
`export --at now` had labelled its balances with the caller's clock, and now gives the time of the last entry. A second export at the same position compares its balances with the first's and succeeds, where it used to fail on a quiet day.

Tests: `crates/sim/tests/cluster/final_times.rs`, `a_time_is_not_final_while_transfers_can_be_loaded_with_it` and `a_quiet_ledger_exports_two_moments_and_refuses_one_that_has_not_come`. The simulator checks every such answer against the rest of the log.
