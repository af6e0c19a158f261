# E58: at the limit on threads, a replica aborts when it first catches up

**Status:** fixed

**How it showed.** A replica with an archive waited over ten seconds for its peers, at its limit on threads. It aborted when they arrived.

**Cause.** It then writes `archive-urls` in a blocking call on the main runtime, which the fix of [E22](E22.md) had missed. Tokio had ended its idle
thread, and panics if it cannot start one.

**Fix.** The main runtime keeps those threads too.

**Test.** `a_replica_that_waits_for_its_peers_keeps_its_thread_for_blocking_calls`. It does not set the limit, which does not bind root.

**Cost.** One or two idle threads.

**Review.** A real replica of an ordinary user waited 13 s for its peers, and its limit on threads was then set to 1. It caught up, wrote `archive-urls`, took 9,000 transfers and scrubbed.
