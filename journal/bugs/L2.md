# L2: three replicas drop acknowledged payments beside one old disk

**Status:** fixed

**Found by** an independent test of consensus and reads, by a model.

**How it showed.** Two replicas acknowledged a block. One came back with an old disk. On the other, a bit of the block was flipped and `commit-records` was zeroed. The cluster served without the block.

**Cause.** A bare majority could drop a damaged last block that no commit point covered, on the argument that an acknowledged block is in a majority's commit points.
The argument assumed that damage cannot lower a commit point. The model of the choice assumed the same.

**Fix.** Such a start is a `BareMajority` doubt: it waits until the block is put back, or the operator says that no disk is old.

The other option was to report a commit point as unsure whenever a slot is bad. But a lost file of side records looks like one that was never written, and a lost write leaves an intact older record.
Six replicas need four whole reports, and were not affected.

**Test.** `rule_3_a_damaged_last_block_is_not_dropped_beside_an_old_disk_if_its_records_are_lost`, with three, five and six replicas.
The model in `testing/log-choice` now loses records too, and without the fix it loses entries with three and with five.

**Cost.** A cold start of three or five now needs `accept-log` if a block that was truly unacknowledged is damaged on every disk that has it, and only a bare majority lack it. A torn write is not damage, and needs nothing.
The experiment `CrashedAndLagging` has 1,241 such cases among its 5,000, and its operator now ends that wait.

Lost records were expected to matter beside a copy's disk too. In 60,000 histories at each size, the model found no such loss within the bounds.
