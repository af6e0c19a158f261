# W222: `accept-time` does nothing while the log's time is ahead of a doubted clock

**Status:** fixed

**Found by** a run of fresh seeds, by a model.

**How it showed.** In seed 1000000004002667 of one replica, a slow clock was corrected, and the status advised `accept-time`. That answered that nothing was waiting. A second later holds were refused, and none expired.

**Cause.** The command took a step only while the bounds on the time were apart. An entry that was stamped a few seconds ahead kept them together until the clock passed it.

**Fix.** The command takes any doubted step that the upper bound confirms.

Seed 1000000000700129 had looked alike, but was the simulator's fault: its operator never confirmed a lone replica's corrected clock. The test has that case too.

**Test.** `a_lone_replica_that_started_with_a_slow_clock_believes_its_correction_once_told_to`

**Cost.** None.
