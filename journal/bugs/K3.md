# K3: machines that a cluster has left form a second ledger

**Status:** open

**Found by** an independent test of the known losses on real processes, by a model.

**How it showed.** A stopped cluster was copied to new machines, and served there. Before its first payment the old machines booted. Both paid at the same position, beside one healthy store.

**Cause.** The store knew both sets of addresses, and not which came later.

**Proposed fix.** [Each member's homes are numbered](../numbered-moves.md), and only a majority at its latest homes can start cold.

**Test.** `known_bug_k3_machines_that_a_cluster_has_left_do_not_serve`

**Its cost.** A cold move takes ten seconds more.
