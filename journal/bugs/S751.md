# S751: a large bank that moves at a fail-over waits for several round trips

**Status:** fixed

**How it showed.** A trace of one bank through the silent loss of the primary's site showed it waiting 730 ms, although the new view began after 220.

**Cause.** Its new stream resent only 100 ms of requests, and its new replica's admission limit was sized for small banks.

**Fix.** The stream resends the whole backlog, and such a backlog raises the limit once. [The journal](../a-crowded-replica.md) has the figures and the costs.

**Test.** `a_large_bank_that_moves_to_a_quiet_replica_at_a_fail_over_is_answered_in_one_round`, and `a_stream_resends_its_backlog_at_once_after_a_fail_over_and_gently_after_an_outage`.
