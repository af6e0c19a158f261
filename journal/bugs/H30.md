# H30: one unreadable table stops a restore

**Status:** fixed

**How it showed.** Seed 127 failed with "no plan". A store answered every read of one segment index with an error, and no other store had it.

**Cause.** The planner took the error for an outage. It would have done without the same table if its bytes had been wrong.

**Fix.** A table in an unreadable object now counts as missing. `archive verify` still names the object. An unreadable block of the log still stops a plan, because entries cannot be recomputed.

**Test.** `a_restore_does_without_an_unreadable_table_as_it_does_without_a_damaged_one`
