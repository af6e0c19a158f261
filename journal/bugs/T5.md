# T5: passing read errors beside one old disk drop acknowledged payments

**Status:** fixed

**Found by** an independent test of the running cluster, by a model.

**How it showed.** Three or five replicas started cold with one old disk. The other holders were intact, but their reads of the log and of `commit-records` failed for five seconds. The cluster served without the last block.

**Cause.** A slot of a side record that could not be read was left out, so the replica reported too low a commit point. [L2](L2.md)'s rule then dropped the block.

**Fix.** L2's fix ends the loss. A start also waits now if a pair of slots has a failed read and no intact record, and the log goes beyond the commit point. That still matters beside a copy's disk.

**Test.** `rule_17_side_records_that_cannot_be_read_for_a_moment_do_not_lower_the_commit_point`.

**Cost.** If those sectors stay bad, as after a power cut that destroys the write in flight, the start takes ten seconds longer.
