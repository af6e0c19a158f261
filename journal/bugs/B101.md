# B101: a larger new cluster's `--peers` hide that the old one cannot be reached

**Status:** fixed

**How it showed.** Found in review of [B3](B3.md). Every old replica dropped connections, and the configuration named a new cluster of twice the size or more.
`restore --yes` did not refuse.

**Cause.** The unreachable replicas were counted against all the numbers that the store or `--peers` gave.

**Fix.** They are also counted against those that the store gives. The store's records are of every incarnation, so a cluster that was once twice its present size is still
counted at the larger one. B3 lists that.

**Test.** `the_peers_of_a_larger_new_cluster_do_not_outvote_an_old_one_that_is_unreachable` (deleted in 4205b15d)

**Cost.** None.

**Review.** Read. If only a few replicas have recorded addresses and most of those machines are gone, `--yes` refuses although the other `--peers` are seen to be stopped. That errs on the safe side, and `--confirm` works.
