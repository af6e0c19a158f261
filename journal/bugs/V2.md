# V2: a log that was cut off hides the intact payments before a hole

**Status:** fixed

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After a restore to a position, the new log lost the first object of a part. The next restore kept 46 entries of the 728 before the hole.

**Cause.** The search went back to the first part in which any incarnation had a block. That was the cut-off log's, which then lost to the earlier plan's own head.

**Fix.** `lineage.rs` follows the plans, or else the origins, to find how much of each ancestor was kept. Claims, blocks and checkpoints count only within those limits, on disks too. If both a plan and its origin are lost, every earlier incarnation still counts.

**Test.** `a_log_that_was_cut_off_does_not_hide_the_payments_before_a_hole`.

**Cost.** None.
