# W265: the simulated operator accepts the time on a baseless warning

**Status:** fixed

**Found by** an independent reading of changed tests, by a model.

**How it showed.** By reading. If every voter had doubted a clock that had never jumped, the run would have passed.

**Cause.** `correct_too_many_wrong_clocks` gave `accept-time` wherever a replica's own status asked for it.

**Fix.** Each machine records whether its clock was ever set forward. Only there does the operator heed the warning.

**Test.** `the_operator_accepts_the_time_only_where_a_clock_was_set_forward`

**Cost.** None. Only the simulator changed.
