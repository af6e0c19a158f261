# H33: a full disk that has vouched for a view can panic after a restart

**Status:** fixed

**How it showed.** Seed 808000032000366: "a replica is caught up before it has flushed a superblock".

**Cause.** The superblock read at the start already vouched for the view, and the overflow area was written again before the first new superblock. The ordinary log waits for that flush, and the overflow area did not. bd276b04 has the same line.

**Fix.** The overflow area now counts only after the first flush. A first test stalled the superblock's lane, and passed without the fix. Failing its writes shows the bug.

**Test.** `a_restarted_replica_vouches_again_only_after_it_has_flushed_a_superblock`
