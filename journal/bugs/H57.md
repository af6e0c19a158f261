# H57: a plan that stops at a hole gives up payments that it does not list

**Status:** fixed

**How it showed.** Disaster seed 909000060001159, the only failure among 2,000. Sites that acted alone had made five incarnations. A plan that read one of the two stores stopped at a hole.
It warned of the hole, and listed the unread store, a branch and the newest cluster's replicas. No item covered a payment of an earlier incarnation, which the kept log lacks.

**Cause.** The oracle was right. The plan kept ten blocks of incarnation 0, but named the newest incarnation, and so took every cluster on that one's list for accounted for.
[H56](H56.md)'s fix had covered only a log that includes some plan, and incarnation 0 has none.

**Fix.** The census [no longer takes the planner's word](../positive-evidence.md#the-census) for whose log is kept. At a hole, the plan always names the incarnation that logged the last block.

**Tests.** `a_plan_that_stops_at_a_hole_inherits_nothing_from_the_restore_beyond_it`, and the seed, in `a_plan_that_stops_at_a_hole_lists_every_cluster_whose_payments_it_gives_up`
