# V25: machines enforce a denial that a restore has undone, so no view forms

**Status:** fixed

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A restore onto the same machines gave up the denial of a replica's certificate. The first view needed that replica, and its peers went on refusing it. 0.4.0 served.

**Cause.** Since [K46](K46.md) a machine remembers the log's denials until it has caught up, which takes a view.

**Fix.** It also forgets them once it has applied a later plan's log, whose own denials are then in force. Forgetting at the start was rejected, since a stolen key would be let in while the log loads.

**Test.** `machines_forget_a_denial_that_a_restore_has_undone`
