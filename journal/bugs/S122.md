# S122: a cluster that has lost both stores and kept its third anchor cannot start

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** Both stores were destroyed, and the operator recovered from sealed disks with `--gone` for each. The start asked for `anchor drop` for each store, and then waited for ever: "no store can be one".

**Cause.** A plan that reads no store writes no fence, so the third anchor kept the old set. The two drops left a set with no store, and a start added buckets only to an empty set.

**Fix.** A start whose set has no store adds its own. The operator must still give both drops, and the runbook says so.

**Test.** `a_cluster_that_has_lost_both_stores_and_kept_its_third_anchor_starts_after_a_recovery`
