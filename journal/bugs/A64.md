# A64: two restores from different stores make two clusters that never notice each other

**Status:** fixed

**How it showed.** Found in review of [B64](B64.md). Each of two sites restores from the one store that it can reach. When both stores answer again, both clusters go on.

**Cause.** A restore tells only the incarnations that its own stores list to stop, and each cluster looked only for such an order.

**Fix.** A replica also stops if a store lists another restored cluster that has started, is not superseded, and is of no earlier a generation than its own lineage. Its own
restore cannot have known of that one. If they are of one generation, both stop. No entry is changed, but the disks are marked as superseded. The operator restores from those of the one to keep, as the runbook says.

**Test.** `a_restored_cluster_stops_if_another_was_restored_from_a_store_that_it_could_not_reach`

**Cost.** A store that was left out of a restore, and holds an earlier restore that ran, stops the cluster if it is given again, even if that other cluster is gone.
The store is not at fault then: it shows a second ledger, which cannot be told from one that is running out of reach.

**Review.** Broken if both stores had the same log, and fixed again: [A65](A65.md). The way out was followed on real processes, and kept every payment of the chosen cluster.
