# B68: a replay from position 1 needs room for the whole log

**Status:** open, untouched

**How it showed.** From the inventory of limits. Both checkpoints' manifests are lost on every replica of a cluster that has pruned. The disks cannot hold the whole
log, so the cluster does not serve again by itself. Nothing is lost, and a restore with `--salvage` brings it back.

**Cause.** Without a manifest a replica knows of no base checkpoint. It fetches the log back to position 1, newest first, before it replays any. It also keeps 16 bytes
of memory for each block.

**Fix.** None yet. Next, take the newest epoch marker from a store, and accept its checkpoint if the replica's own log descends from its head.

**Test.** `known_bug_b68_lost_manifests_are_recomputed_on_disks_that_cannot_hold_the_whole_log`

**Cost.** None.
