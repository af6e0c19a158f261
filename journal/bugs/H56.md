# H56: after a hole, a plan keeps one cluster's log under another's name

**Status:** fixed

**How it showed.** Seed 15 of the simulation of sites, once [the fourth review](../results/2027-01-08-fourth-review-of-the-planner.md) had made its oracle stricter.

**Cause.** No hash leads past a hole, so the planner takes the best committed log that ends before it. That can be the log of a cluster that was given up. The plan still named the incarnation that it had wanted, and trusted that one's census.

**Fix.** If the stored plans show that the wanted incarnation does not descend from the kept log's, the plan names the kept log's, and lists the other as a cluster. Without those plans, it has only its warning of the hole.

**Test.** `a_plan_that_falls_back_on_another_clusters_log_at_a_hole_names_that_cluster`
