# M19: a restart resets a dead store's lag

**Status:** fixed

**Found by** an independent test of an operator's work, by a model.

**How it showed.** After a rolling restart, a store that lacked 45 s of payments was "2.6 s behind". One restart ended the alert.

**Cause.** A process that had never reached the store counted the lag from its own start.

**Fix.** A store counts as holding only what the process has seen or heard of, so its lag is the age of the log until then. The alert takes the smallest lag, so it is exact while any process remembers. The wait before a start now runs to the clock's time, not to the last entry's.

**Test.** `a_dead_stores_lag_outlasts_restarts_and_a_bare_mount_point`.

**Cost.** Once every replica has restarted, the lag of a dead store is overstated. A note on the disk would be exact, but an old disk or an emptied store would make it lie.
