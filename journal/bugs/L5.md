# L5: the retry of a paid request is refused as "the disks are full"

**Status:** fixed

**Found by** an independent test of the running cluster against the promises, by a model.

**How it showed.** With full disks, a retry got `RESOURCE_EXHAUSTED` as a new write does, 17 to 21 times in eight restarts. It also happened at a full replica that was cut off.

**Cause.** There were two paths. The primary looked a refused request up only if it had a state machine, and did not ask how far that had applied.
And a frontend gave the halt's reason to any write that timed out or was shed, with no look-up at all.

**Fix.** The frontend holds back every refusal that reads as "this is a new write": full disks, a full log, a full ID window and the rate limits.
It takes a read index, applies that far, and looks the request up. If it cannot, the caller gets `UNAVAILABLE`.

Making the primary wait for its starting log would have been shorter, but covers neither a deposed primary, nor the frontend's own refusals, nor an older primary during an upgrade.
Overload and `DATA_LOSS` cannot be looked up, by their nature. Their messages now say that a write may have run.

**Test.** `a_paid_request_is_not_refused_while_replicas_with_full_disks_restart` and `a_paid_request_is_not_refused_by_a_full_replica_that_missed_it`.

**Cost.** Such a refusal takes one more round of heartbeats, which it shares with reads. A replica that cannot answer reads answers `UNAVAILABLE` instead. Accepted payments pay nothing.
