# V1: a restore to a position keeps the payments of a restore that was undone

**Status:** fixed

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** One log object after the target was lost. The plan named the real incarnation, gave no warning, and kept 140 payments of the undone log in place of the real ones. A real feed's cursor was accepted.

**Cause.** At the hole, the planner took the block of the highest generation from any incarnation's keys. The log's end was already fixed at a later checkpoint, so every check looked at that log, and none at the one that was kept.

**Fix.** The hole is crossed by the hashes in that checkpoint's index. If the index is lost too, the log is taken to end at the hole, with the usual warning, and the search keeps to the wanted incarnation's ancestry ([V2](V2.md)).

**Test.** `a_hole_beyond_the_target_does_not_lead_into_a_restore_that_was_undone`. An older test expected a plan to fall back on an undone restore's log. It now expects the ancestor's.

**Cost.** One more read of an index for each hole.
