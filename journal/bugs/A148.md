# A148: a voter with a full disk never counts once its log ends in pruned history

**Status:** fixed

**How it showed.** From looking for siblings of [A145](A145.md). One of six replicas had a full disk and was cut off, while the others pruned past
its log. Two of those then stopped and three restarted. No view formed, so reads stopped, although the archive was up.

**Cause.** In pruned history, only the commit point in a peer's gossip was compared. A report can name another one.

**Fix.** A report's commit point is also looked up in the archive, or among the hashes that outlast pruning. The voter counts as empty until then.

**Test.** `a_full_disk_whose_log_ends_in_pruned_history_counts_in_a_view_change`

**Cost.** One more read of the archive in such a view change.

**Review.** In 60 random runs, with the archive up or down, a real full disk always counted and a forked one never did.
