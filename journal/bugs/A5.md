# A5: one staging disk commits its test payment in an idle cluster

**Status:** fixed

**How it showed.** Five real replicas were running and idle. The sixth started on a staging disk with a later view and one more
payment, and the view change chose its log.

**Cause.** A suspect's report was ranked beside those of caught-up replicas, although three of those hold every acknowledged
entry.

**Fix.** With three caught-up reports, the log is chosen among the caught-up alone. That also keeps out a copy's uncommitted
entries. A replica stops if three caught-up peers, after its start, have less than its disk had committed. A cold start has no
such witnesses: see [A30](A30.md).

**Test.** `rule_17_a_disk_that_has_committed_more_than_an_idle_cluster_stops`,
`rule_17_a_suspects_uncommitted_entries_do_not_outrank_three_caught_up_replicas`

**Cost.** None.

**Review.** Both scripts pass. By counting, a real disk can stop itself beside three caught-up peers only if the cluster has already
lost an acknowledged entry.
