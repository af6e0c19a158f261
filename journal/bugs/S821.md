# S821: the simulated operator never declares a first store new

**Status:** fixed

**Found by** CI. Seeds 73 and 1057, with six replicas, broke `Live`: "sim://0 is empty, and may have held this ledger".

**Cause.** In both runs the only store had held another ledger from the start, so the log recorded none. At the end of a run the simulator puts an empty bucket in its place, and here the whole cluster started at that moment.
Since the second fix of [K10](K10.md), such a start waits for the operator's word, because the store could be the bare mount point of an archive that is newer than the disks. The manual has that step, and the simulated operator did not.

**Fix.** The simulated operator takes the manual's step, `mendlog anchor drop`. It does so only if the wait says that the store is empty, the simulator itself has put that bucket in a foreign one's place, the bucket has no object, and the log records no store.
A wait for any other empty store still fails the run.

**Test.** `clusters_of_six_keep_every_guarantee_through_every_kind_of_fault` and `clusters_keep_every_guarantee_while_releases_are_changed_and_the_level_is_raised`, with the same seeds.

**Cost.** None. Only the simulator changed.
