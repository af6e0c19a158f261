# W151: an abandoned restore to a position halts the old cluster

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** A restore to a position inside a batch ended after its first upload, before it told the old cluster to stop. That cluster's next start halted, and said that its disks were old.

**Cause.** Such a restore seals the batch again without its later requests, so its last block has the old view and a new hash. [V16](V16.md)'s fix, and the cold start, excused only blocks of the plan's own view.

**Fix.** The cold start, the checker and the planner also excuse a block that holds only the first entries of the log's own block, with the same parent, view and time. Going by the view and the time alone was rejected, since a clone can have both.

**Test.** `an_abandoned_restore_to_a_position_inside_a_batch_leaves_the_old_cluster_alone`

**Cost.** A few more reads, if a store holds such a restore.
