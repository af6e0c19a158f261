# W74: fast clocks are believed at a restart before the first time note

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** Six replicas restarted 23 hours fast after ten seconds of payments, and the log took that time.

**Cause.** With no open hold, the first note was written after ten minutes.

**Fix.** Each process writes one as soon as it is cleared to serve. That also covers a reboot, after which the old note is of another clock.

The new write disturbed two tests. One left its disks exactly their reserve, and the note then filled them before the payment could, so it now waits for the note. The other pins which of twenty random cases need the operator. Those cases come from the generator that also times each write, so they are now other cases: six ask, where four did, and the published share is a quarter. Each may still ask only if its last block is intact nowhere.

**Test.** `fast_clocks_are_doubted_after_a_few_seconds_of_service`, which was an expected failure.

**Cost.** One small note for each start.
