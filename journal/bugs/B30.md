# B30: a cluster that was replaced while it was down takes payments until its first probe

**Status:** open, tried and failed

**How it showed.** Found while fixing B1. Four replicas that were off during a restore start together. They acknowledge
payments until the store first answers them, which is a few calls if it is healthy. Then they stop for good.

**Cause.** Only the store knows of the restore, and a start does not wait for the store.

**Fix.** Holding writes until the first probe had ended, for two seconds at most, closed the window for a healthy store. It
also broke the promise that no payment waits for the archive:
`no_outcome_waits_for_the_archive_and_nothing_is_forgotten_while_it_is_out` and
`a_failing_bucket_delays_no_payment_and_no_start_and_then_catches_up` failed. A replica cannot tell a store that is about to
answer from one that hangs, so it cannot keep both. The hold was kept only for the first start after `recover`. The
guarantees already say that a replica which has not reached the archive must be stopped by hand. To go further, choose
between the two promises, perhaps by holding only after a long time down.

**Test.** `known_bug_b30_a_cluster_that_was_replaced_while_it_was_down_acknowledges_nothing`

**Cost.** None.

**Review.** No fix keeps the rule that no payment waits for the archive. Take two runs that start from the same disks, with a store that is slow
to answer. In one a restore was made meanwhile. Until the store answers, no replica can tell them apart. The rule requires the run without a
restore to acknowledge a payment by then, so the other does too. A hold after a long time down breaks the rule for every long outage.
