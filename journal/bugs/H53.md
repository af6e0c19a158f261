# H53: a restore from a mirror at the same URL leaves the old cluster free to start

**Status:** fixed

**How it showed.** A restore from such a mirror said that the old cluster is told to stop. That cluster then started with the real store, and paid. [The fourth review](../results/2027-01-08-fourth-review-of-the-planner.md) has the steps.

**Cause.** Only an object in the store kept the old cluster from starting, and no source can tell a store from its mirror.

**Fix.** [A plan closes the directories that it salvages](../positive-evidence.md), and otherwise needs `--gone`. A first fix only listed the mirror under NOT KNOWN.

**Tests.** `a_restore_from_a_mirror_at_the_stores_url_keeps_the_old_cluster_from_starting`, `a_plan_says_that_its_store_may_be_a_copy_at_the_same_url`
