# S712: reads by time waited beside a primary of 0.6.0, and `position-at` called a past time a future one

**Status:** a limit

An independent test of the upgrade found it. On a quiet ledger with a primary of 0.6.0, upgraded replicas answered a statement up to a second ago with `UNAVAILABLE`. At a replica of 0.6.0, the new `position-at` said that a past time had not come.

**Cause.** That primary ignores the request for [an entry that makes a time final](../final-times.md), and its release answers `GetLogPosition` without waiting for one.

**What changed.** The changelog says to hand over to the first upgraded replica. The message of the commands and the Rust client names both causes. Python's and Java's still names only the first.

**Test.** `a_quiet_ledger_exports_two_moments_and_refuses_one_that_has_not_come` checks the message.
