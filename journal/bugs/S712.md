# S712: reads by time waited beside a primary of 0.6.0, and `position-at` called a past time a future one

**Status:** fixed

An independent test of the upgrade found it. On a quiet ledger with a primary of 0.6.0, upgraded replicas answered a statement up to a second ago with `UNAVAILABLE`. At a replica of 0.6.0, the new `position-at` said that a past time had not come.

**Cause.** That primary ignores the request for [an entry that makes a time final](../final-times.md), and its release answers `GetLogPosition` without waiting for one.

**Fix.** If a read has waited for a second, and the primary does not offer level 7, the replica forwards a raise to the level that the ledger already has. Every release logs that, the two-person rule does not cover it, and it changes nothing but the log's time.
At first the changelog only said to hand over to the first upgraded replica, but the lead can move back at any time. Answering from the clocks under such a primary would have brought [U28](U28.md) back.

A replica of 0.6.0 still answers `GetLogPosition` without waiting. The commands and the Rust, Python and Java clients name that as a possible cause.

**Test.** `an_idle_ledger_answers_beside_a_primary_that_ignores_the_asking`. The simulator's checker accepts a raise that nobody sent only from such a client ID, and only if it changes no level.

**Cost.** During the upgrade, such a read of a quiet ledger takes a second, and the operator's feed gets a raise that no person sent. This code can go when 0.6.0 is no longer a peer.
