# W21: `recover` does not mend a holder whose manifests are lost

**Status:** fixed

**Found by** an independent attempt to break the fix of [V3](V3.md), by a model.

**How it showed.** The last voter had a bad sector in old history, and no intact manifest. A salvaged standby had the block, the plan exited with 0, and the payment was lost once the standby was emptied.

**Cause.** The history to mend was listed from the manifest, and without one nothing was done.

**Fix.** The log is then followed back by its own hashes, from the checkpoint's head to the prune floor.

**Test.** `a_recovery_copies_a_salvaged_disks_history_although_every_manifest_is_lost`.

**Cost.** None. If a block is also lost from every source, no hash leads to those before it, and they are not mended.
