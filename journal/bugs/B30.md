# B30: a cluster that was replaced while it was down takes payments until its store answers

**Status:** fixed

**Closed by [the cold start's wait](../cold-start.md).** A cold start now serves nothing until every store has answered or been waived. Tests: `a_replaced_cluster_serves_nothing_however_slow_its_store_is`, `old_or_replaced_disks_serve_nothing_while_their_store_gives_no_answer`.
The rest of this page describes the earlier, partial fix.

**How it showed.** Found while fixing B1. Four replicas that were off during a restore start together. They acknowledge
payments until the store first answers them. Then they stop for good.

**Cause.** Only the store knows of the restore, and no payment may wait for the store. A replica did not ask until it had met its peers, and
then took three round trips.

**Fix.** Each process takes a *first look* as soon as it has read its superblock. One read shows that its incarnation is superseded, and two show it for a
recovered cluster's lineage. It tells its peers, which refuse payments and reads until their own store has answered. They do not mark their disks on its
word, since it may have the wrong store. So there is no window if the store answers any one replica before the view has formed.
[B40](B40.md) has the measurements.

What is left is a store that is down, or slower than the start. No fix keeps the rule that no payment waits for the archive. Take two runs from the same disks,
with such a store. In one a restore was made meanwhile. Until the store answers, no replica can tell them apart. The rule requires the run without a
restore to acknowledge a payment by then, so the other does too. A bounded hold was tried, and failed
`no_outcome_waits_for_an_archive_that_is_known_to_be_out_and_nothing_is_forgotten_meanwhile`. It is kept only for the first start after `recover`.

**Test.** `a_replaced_cluster_serves_nothing_if_one_round_trip_fits_in_its_start` (deleted in c1457914), `one_replica_that_reaches_the_store_keeps_the_others_from_serving`,
`replaced_disks_that_were_recovered_serve_nothing_at_a_later_start`, `one_replica_with_the_wrong_store_does_not_stop_a_healthy_cluster` (deleted in c1457914),
`known_bug_b30_a_cluster_that_was_replaced_while_it_was_down_acknowledges_nothing` (deleted in c1457914)

**Cost.** About six small calls to each store at each start. Protocol: the message `FirstLook`, from wire version 11. Availability: a replica with a wrong
store that calls the cluster superseded holds up those of its peers whose own store has not answered since they started.

**Review.** The proof holds, given that no payment waits for the store. The simulator's checker now lets only a replica that was given a wrong store stop on its word,
so the test of that no longer plants a key in the real store.
