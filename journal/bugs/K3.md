# K3: machines that a cluster has left form a second ledger

**Status:** fixed

**Closed by [one machine for each member](../one-machine.md).** A copy of the directories stops, with or without an archive: `with_no_archive_a_clusters_copy_stops_and_the_cluster_pays`, `a_copy_of_a_whole_cluster_stops_and_the_original_serves`.
The old expected failure had no founding files. Such a trial, and an image under the same names, are limits, whose two histories that page gives. The rest of this page is from before that.

**Found by** an independent test of the known losses on real processes, by a model.

**How it showed.** A stopped cluster was copied to new machines, and served there. Before its first payment the old machines booted. Both paid at the same position, beside one healthy store.

**Cause.** The store knew both sets of addresses, and not which came later.

**Fix.** [Each member's homes are numbered](../numbered-moves.md), and only a majority at its latest homes can start cold.

**Test.** `machines_that_a_cluster_has_left_do_not_serve_until_it_moves_back` (deleted in 6a218109), `a_copy_with_the_real_store_neither_serves_nor_displaces_a_running_cluster`, `a_replica_that_was_cut_off_while_its_cluster_moved_stops` (deleted in 6a218109)

**Cost.** A cold move takes ten seconds more.

**What is left.** With no archive, the two sets of machines share nothing, so the old ones cannot tell a move from a restart: `known_bug_k3_with_no_archive_only_one_of_a_cluster_and_its_copy_pays` (deleted in a11c021d).
The fix took a copy on the real archive for a move, if the real cluster was stopped or cut off from it: [W100](W100.md).
