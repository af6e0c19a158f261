# K32: clocks that are hours fast at a restart expire holds

**Status:** fixed

**Found by** an independent test of the known limits on real processes, by a model.

**How it showed.** Six replicas restarted 23 hours fast, and a hold of 12 hours expired at once.

**Cause.** A process doubted only the steps that it saw, and a restart was the way to confirm one.

**Fix.** A new process compares its clock with its note and the uptime, and doubts the difference as a step. `mendlog accept-time` confirms it. Treating it as a leap was rejected: that stops a cold start, which two wrong clocks must not do. Noting the process's own clock was too: a second restart would have believed it.

At first `accept-time` did nothing if the bounds were under a minute apart, although holds were refused and the status asked for it. Seed 27 of
`smaller_clusters_keep_every_guarantee` found that: three slow clocks were corrected soon after an entry with the true time.

**Test.** `clocks_that_have_outrun_the_uptime_expire_no_hold_however_often_the_replicas_restart`.

**Cost, and what is left.** A restart no longer confirms a step. After a reboot, and for a cluster of one, nothing shows it.
