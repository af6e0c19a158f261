# W162: dropping a host from every certificate holds up a rolling restart

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** An operator dropped a host from all six certificates on purpose. `status --wait` then failed until all six had restarted, so a script that restarts them in turn stopped at the first.

**Cause.** Since [K62](K62.md) a dropped host is a warning, and no document gave the order of the steps.

**Fix.** The manual and the changelog say to renew and restart one replica at a time. The refusal stays. A replica cannot tell a host that was dropped by mistake, and then stopping a peer that still has it could lock clients out.

**Test.** `the_status_says_that_a_renewal_has_dropped_a_host` shows the refusal. Only documents changed.
