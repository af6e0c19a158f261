# W276: some clients are never served by a cluster that looks healthy

**Status:** open

**Found by** a run of fresh seeds, by a model.

**How it showed.** In seed 1000000007009640 of five replicas, all five were level and in one view, number 25,703, and some clients had no answer. The seed fails on b4e38df5 too.

**Cause.** Not diagnosed.

**Fix.** None was tried: it was found after the last change to the product.

**Test.** `known_bug_w276_a_healthy_cluster_serves_every_client`
