# H52: a replaced cluster stays off the list although its disk has gone on

**Status:** fixed

**How it showed.** A plan listed five payments on one such disk, but not the other replicas, which had 20 more. [The fourth review](../results/2027-01-08-fourth-review-of-the-planner.md) has the steps.

**Cause.** Only a loss in a store brought a cluster back into the census.

**Fix.** So does a loss on one of its disks. An old disk that the earlier plan did not read can therefore make the operator account for its cluster again.

**Test.** `a_replaced_cluster_is_listed_again_if_one_of_its_disks_has_gone_on`
