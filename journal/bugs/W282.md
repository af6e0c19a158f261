# W282: a start on old machines offers no way on, if a standby was added since

**Status:** open

**Found by** an independent test of the fixes, by a model.

**How it showed.** A cluster started cold without one voter, and a standby was added. Three other machines were then rolled back whole, and all started. The start waited, which is right. But the status spoke of retired members, though there were none, and offered no `accept-log`. Nothing was lost. 0.4.0 waits too.

Seed 1000000006001420 of three replicas ends with the same status, with only one old disk. It was not traced.

**Cause.** By reading, a doubted list of members keeps them out of view changes even if it changes no seat, so the doubt that offers `accept-log` is never reached.

**Fix.** None was tried. Nor was `mendlog recover`.

**Test.** `known_bug_w282_accept_log_ends_that_wait_although_a_standby_was_added`. `accept_log_ends_the_wait_of_three_old_machines` is its control.
