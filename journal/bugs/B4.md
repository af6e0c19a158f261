# B4: a replica never compares the store's log with its own

**Status:** fixed

**How it showed.** A staging copy with the real URL made a restore give staging's balances, or fail. Old volumes rolled the ledger back
beside a store that showed it. Five seconds of a wrong disk stopped the upload. The status said "0.0 s behind" each time.

**Cause.** The end of the store's log came from the numbers in its keys, from any peer's gossip, and from a replica's own prune floor, and
never went down.

**Fix.** Each replica audits each store every 3 s, and counts only objects whose keys have its own blocks' hashes. Another log makes the
store `forked`, and leaves a record that makes a restore begin before the fork, refuse to choose, and offer `--branch`. If the store
continues the log of a cold start, payments are refused, and the status names both ways out. A peer's word is taken only from a proven log,
and only until the next audit. What is left is [B40](B40.md). A copy that only extends the log, after the real cluster has gone for good,
cannot be told from the real one.

**Test.** `a_longer_log_that_a_copy_uploaded_is_reported_and_does_not_stop_the_upload` (deleted in 6a218109),
`a_cluster_that_starts_with_less_than_its_store_has_refuses_payments`, `the_prune_floor_of_a_copys_disk_does_not_stop_the_upload`,
`a_restore_from_a_store_with_two_logs_keeps_only_the_one_that_the_operator_chooses`

**Cost.** A listing and a small read for each replica and store every 3 s. A cluster that was stopped while a copy wrote to its store
refuses payments until it is restarted one replica at a time. Nothing is pruned while a store is forked. One new kind of object, which
earlier releases ignore.

**Review.** Broken five ways, and fixed again: [B41](B41.md) to [B44](B44.md), and [B46](B46.md). Staggered starts held. A copy's uploads can halt the
real cluster only if they continue the log of its last cold start. That looks just like old disks, and the way out loses nothing at 1, 2, 3 and 6 replicas.
