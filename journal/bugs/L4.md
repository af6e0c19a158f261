# L4: one full disk makes a start of four wait for a healthy store

**Status:** fixed

**Found by** an independent test of consensus and reads, by a model.

**How it showed.** With one full disk among four replicas, reads stopped after two of them restarted. The status blamed the store.

**Cause.** A majority must each hear from a store that it knows their addresses. A replica asked only once it had applied the log, which a full one never does.

**Fix.** After a second, a replica that cannot compare the log asks only about its addresses, and answers `Uncompared`. That vouches for no entry. It also reports a store that is empty, so it no longer holds up a start beside a new store.

**Test.** `a_replica_that_cannot_compare_the_log_is_located_but_vouches_for_nothing` (deleted in 6a218109).

**Cost.** A new verdict in wire version 13. A peer of the previous release is sent `Asking` in its place.
