# B107: a rebuilt replica downloads the whole archive before it prunes again

**Status:** fixed

**How it showed.** `make soak` failed, because the disks had grown by 11%. Its five wiped replicas took 3, 32, 38 and 26 s to prune again, and the last had not after 80 s, at 200 epochs.
At full size, a year's ledger has some 2,400 epochs of 37 GB in each store, so the new disk would have filled first. Nothing was lost.

**Cause.** An empty replica fetches the table of every epoch to read its checkpoint, and only then raises its prune floor. Any file below the floor made its epoch due for a recheck before removal,
and rechecks go in order.

**Fix.** An epoch's table alone no longer calls for a recheck. It holds no entry, and can be recomputed. It is still removed only while its epoch is verified in every store.

**Test.** `the_tables_of_pruned_epochs_are_removed_without_downloading_those_epochs`, and `make soak`. A plain rebuild in the simulator does not show it, since the floor rises there before any table is fetched.

**Cost.** None.
