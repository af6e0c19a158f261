# A166: a superblock can have no room for the commit point that it vouches for

**Status:** fixed

**How it showed.** It is what [A162](A162.md)'s fix left. A test showed the field being left out, although the primary was told that it was recorded. The loss that A162 describes would follow, but was not run for this case.

**Cause.** With a long name for the cluster and a record of a lost entry, the superblock was up to 19 bytes short.

**Fix.** The commit point is always written. Two more fields may make room for it: the ID window that `format` was given (12 bytes), and then the bound on what a replica
that has lost its head may have acked (8 bytes). A rebuilt replica has neither, so the code already copes without them. Refusing to count such a record would not
have been enough, since an entry can be lost after the record has been counted.

**Test.** `a_vouched_commit_point_is_kept_beside_the_longest_name_and_a_lost_entry` (deleted in 5f67beb5), `only_what_a_replica_can_start_without_makes_room_for_a_vouched_commit_point` (deleted in 5f67beb5)

**Cost.** The layout is the same. A replica that restarts from such a superblock forgets its `--id-window`, as a rebuilt one does. The ledger's own window does not change.
If it had also lost its head and was fetching a checkpoint, it counts as empty until it has caught up.

**Review.** With all three fields left out of every superblock that vouches, the simulator's tests of vouching and of copies still passed. The window changes only through the log, so no outcome can differ.
The loss itself has still not been run with a long name, since the simulator's name is fixed.
