# B68: a replay from position 1 needs room for the whole log

**Status:** fixed

**How it showed.** From the inventory of limits. Both checkpoints' manifests are lost on every replica of a cluster that has pruned. The disks cannot hold the whole
log, so the cluster does not serve again by itself. Nothing is lost, and a restore with `--salvage` brings it back.

**Cause.** Without a manifest a replica knows of no base checkpoint. It fetches the log back to position 1, newest first, before it replays any. It also keeps 16 bytes
of memory for each block.

**Fix.** A replica that has pruned and has no manifest lists the stores' epoch markers. It follows its own log back by hash from its checkpoint, and replays from the newest
marker that the log passes through. So a copy's marker is never used. If that checkpoint is lost from the stores too, it looks for the one before.

**Test.** `lost_manifests_are_recomputed_on_disks_that_cannot_hold_the_whole_log`, `lost_manifests_are_not_recomputed_from_a_checkpoint_of_a_copy_of_the_cluster`,
`lost_manifests_are_recomputed_from_an_older_marker_once_a_damaged_store_is_back`

**Cost.** The log since that marker is read once more. Nothing changes unless every manifest is lost.

**Review.** It held beside one and two stores that garbled reads or said "not found". Stale listings brought back the replay from position 1 ([B82](B82.md)).
