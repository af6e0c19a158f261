# K67: a crowded primary keeps the lead

**Status:** fixed

**Found by** a test of gray failures, by a model.

**How it showed.** The primary shared one core with eight busy loops of its own priority. At 3,000 transfers a second the p50 rose from 6 ms to 39, and it was never replaced.

**Cause.** A replica's distance was one round trip of gossip, which waits for the processor once. A commit waits about twenty times.

**Fix.** The distance includes how late the driver runs. That primary now hands over after 1.7 s. Beside four loops the p50 is 21 ms and it stays, which is within the margin of one heartbeat.
At first the lead also moved 14 times in five minutes when all replicas were crowded. So the primary's lateness counts only if most backups are much better off.

**A failover that needs a replica which is being rebuilt still waits, and must.** Such a majority has three whole replicas and one with an empty or old disk. If that one counted before it had
caught up, an entry that it had once acknowledged, with the two that are away and one other, would rest on a single disk. The promise of any four says that it counts once it has caught up.

**Test.** `a_primary_that_keeps_waiting_for_a_processor_hands_over_within_three_seconds`, `replicas_that_all_wait_for_their_processors_keep_their_primary`

**Cost.** Some more hand-overs on crowded machines, which the growing tenure limits. The previous release reports no lateness, so it looks nearer while releases are mixed.
