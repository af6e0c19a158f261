# K18: a restore from pruned disks beside a new store keeps nothing

**Status:** fixed

**Found by** the project's own list of limitations, and shown on real processes by an independent test of the known bugs, by a model.

**How it showed.** The only store was lost after pruning, and replaced. Six sound disks and the new store gave a plan that kept no entry.

**Cause.** With any store, only the stores' checkpoints could be a base, since the other machines cannot read the disks.

**Fix.** If the log has a hole in the epochs that a disk's checkpoint counts as archived, the plan starts from that checkpoint, and publishing uploads its tables. A hole in later history still ends the log, since `accept-loss` could never excuse it.

**Test.** `pruned_disks_beside_a_store_with_no_history_are_restored_from_their_own_checkpoint`.

**Cost.** The upload of one checkpoint. The pruned history is lost with its store, and the plan says so.
