# B15: history is deleted on the strength of an old read-back

**Status:** fixed

**How it showed.** The only store lost a part of the log after its read-back. When `--keep` ran out, all six deleted their copies. A salvage
left that history behind too.

**Cause.** Pruning looked only at the keys of the epoch markers and their read-back statements.

**Fix.** Just before a replica prunes an epoch, it downloads that epoch from each store, checks it by hash, and uploads what is lacking. If
the floor rose for another reason, that comes before the files are removed. A restore uploads the history that only the salvaged disks hold.

**Test.** `history_that_the_store_has_lost_since_its_read_back_is_uploaded_before_it_is_deleted`,
`a_salvage_puts_back_the_history_that_only_the_old_disks_have`

**Cost.** Each replica downloads each epoch from each store once more. Pruning goes one epoch at a time, and waits for that download, also
when the disk is short of room.

**Review.** Pruning kept up through a soak of twenty 5 s windows. An epoch's merged run is not rechecked before it leaves the disk, but it can now be
recomputed ([E9](E9.md)).
