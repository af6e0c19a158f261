# A103: a copy with no payment of its own drops a real one if fewer than three holders start

**Status:** fixed

**How it showed.** In the review of [A85](A85.md). Four replicas acknowledged the first payment since a copy was made at the same addresses, and the power failed before any
superblock recorded that commit. Two of them started, with one that had been down and one on the copy's disk. The view dropped the payment.

**Cause.** [A53](A53.md)'s first fix kept a tail only if three replicas held it. Four that start need include only one holder.

**Fix.** Every commit is now on four superblocks before it is acknowledged ([A53](A53.md)), so no shorter log is chosen. For what an earlier
release has acknowledged, a candidate also tries every longer log if fewer than three reports have the best one's view, and takes one that follows the best by hash.
It does not if three have that view, since the tail could as well be a copy's. A tail that cannot be fetched holds nothing up, because an honest cluster
has such tails. One that would bring back a dropped raise is left out. What these exceptions leave takes an earlier release: see [A163](A163.md).

**Test.** `rule_17_a_copy_with_nothing_of_its_own_drops_no_payment_when_four_start` (deleted in 4ade8d25),
`rule_17_one_holder_keeps_a_payment_although_its_commit_point_is_before_the_copys_head` (deleted in 4ade8d25),
`rule_17_a_longer_tail_that_does_not_follow_the_best_log_replaces_nothing`, and the others in `first_commits.rs`

**Cost.** A cold start can bring back an entry that was never acknowledged from one disk, and can make one more fetch for each longer log. If the payment is
recorded on only one or two of the replicas that start, no view forms until the others start or the copy's disk is removed. The status names it.

**Review.** It kept a copy's tail ([A105](A105.md)), and waited for a silent holder ([A108](A108.md)). It also brought back a raise that had been refused ([A109](A109.md)).
