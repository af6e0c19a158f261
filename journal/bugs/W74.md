# W74: fast clocks are believed at a restart before the first time note

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** Six replicas restarted 23 hours fast after ten seconds of payments, and the log took that time.

**Cause.** With no open hold, the first note is written after ten minutes.

**Fix.** Each process writes one as soon as it is cleared to serve. That also covers a reboot, after which the old note is of another clock.

**Test.** `fast_clocks_are_doubted_after_a_few_seconds_of_service`, which was an expected failure.

**Cost.** One small note for each start.
