# W153: a restore onto an incomplete copy of a store relies on the original

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** `restore --salvage` was given a copy of the store that lacked some objects. It said that its check of the history had finished, and the new cluster used only the copy. Erasing the original then lost those entries.

**Cause.** The plan also reads the original, which the salvaged disk names, and counted a block as archived if any store that it read had it. Since [W101](W101.md) the new cluster does not keep all of those stores.

**Fix.** Only the stores that the plan records count, or those of `--archive` if it records none. If it has read any other, it checks all history, and not only what the disks hold. It adds missing objects before it publishes the plan, and damaged ones in its last check. Keeping the original on the record whenever the copy lacks something was rejected: finding that out costs as much, and it brings back W101's wait.

**Test.** `a_restore_onto_an_incomplete_copy_of_a_store_adds_what_only_the_original_has`

**Cost.** A restore that leaves a store behind lists all history, and reads its indexes, before the replicas can start. With `--salvage` it then reads all history back while they run. This was not timed.
