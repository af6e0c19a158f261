# A146: an empty replica that has skipped to a checkpoint holds up a cold start

**Status:** fixed

**How it showed.** In the seed of [A145](A145.md). With three or five replicas, one lost its superblock and skipped to a peer's checkpoint. The others
restarted before it had installed their view. If they had pruned the end of its old log, none of them could form a view.

**Cause.** It reported what was left of its old log ([A31](A31.md)), and cut its commit point down to that. No peer could compare that point, and the
report hid commits that the replica knew of.

**Fix.** It reports the old log's view, and the later of the old log's head and its own commit point. Every log that may be chosen includes that point.

**Test.** `an_empty_replica_that_has_skipped_past_its_old_log_does_not_hold_up_a_cold_start`

**Cost.** None.

**Review.** Its test fails without it.
The others served in each of 40 random runs with three and five replicas, with restarts of the empty one, and with the archive down.
