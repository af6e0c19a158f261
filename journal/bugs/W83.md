# W83: a fork that a running cluster has seen does not halt it

**Status:** open, partly fixed

**Found by** an independent test of the fixes for stores, by a model.

**How it showed.** A backup stood in for a store that had 20 more payments. The replicas restarted in turn while neither was mounted, and then the real one was. The status said `forked`, but two epochs later even a cold start served.

**Cause.** No process saw the store lose anything, so the fork was only an alarm. A cold start then listed only from the last epoch marker.

**Fix.** A store that has a record of a fork is listed from its beginning.

**Test.** `a_fork_that_a_running_cluster_has_seen_halts_a_cold_start_epochs_later`, and `known_bug_w83_a_running_cluster_halts_for_another_log_in_a_checked_store` for what is left.

**Cost.** A cold start beside such a store lists all its log. The running cluster still only raises the alarm, since it cannot tell this from a copy that wrote to its store.
