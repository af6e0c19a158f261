# H57: a plan that stops at a hole gives up payments that it does not list

**Status:** open, untouched

**How it showed.** Disaster seed 909000060001159, the only failure among 2,000. Sites that acted alone had made five incarnations. A plan that read one of the two stores stopped at a hole.
It warned of the hole, and listed the unread store, a branch and the newest cluster's replicas. No item covered a payment of an earlier incarnation, which the kept log lacks.

**Cause.** Not established. It resembles [H56](H56.md), whose fix needs the stored plans. The oracle may also be at fault.

**Test.** `known_bug_h57_a_plan_that_stops_at_a_hole_lists_every_cluster_whose_payments_it_gives_up`
