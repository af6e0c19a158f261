# W282: a start on old machines offers no way on, if a standby was added since

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** A cluster started cold without one voter, and a standby was added. Three other machines were then rolled back whole, and all started. The start waited, which is right. But the status spoke of retired members, though there were none, and offered no `accept-log`. Nothing was lost. 0.4.0 waits too.

Seed 1000000006001420 of three replicas ends with the same status, with only one old disk. It was not traced.

**Cause.** A doubted list of members kept them out of view changes even if it changed no seat, so the doubt that offers `accept-log` was never reached.

**Fix.** In a cold start, rosters that differ only in their standbys raise no doubt. Neither can unseat a voter, and lineages still keep a copy's log from being chosen. That seed was not run again, since later changes have altered what it does.

**Test.** `accept_log_ends_that_wait_although_standbys_were_added`, `a_copy_that_has_added_a_standby_brings_neither_it_nor_a_payment_into_a_cold_start`
