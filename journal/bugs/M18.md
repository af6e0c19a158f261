# M18: the status calls a dead store current

**Status:** fixed

**Found by** an independent test of an operator's work, by a model.

**How it showed.** A share was down, and one replica restarted on its bare mount point. The status said "0.0 s behind", and the alert did not fire.

**Cause.** That replica filled its own directory, and reported it as the store. The status and the alert take the best report.

**Fix.** A replica reports progress only for an ID that the log records, or that a majority has used.

**Test.** `a_dead_stores_lag_outlasts_restarts_and_a_bare_mount_point`.

**Cost.** None. The replica still fills its bare mount point.
