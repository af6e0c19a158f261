# B64: disks that missed a restore make a second cluster if they are salvaged without the archive

**Status:** open, untouched

**How it showed.** Found in review of [B31](B31.md). Disks that were off during a restore were restored again, with `--salvage` and no archive. That
cluster was then started with the real store, and was not stopped, although the store listed the first restore's.

**Cause.** Such disks know of no restore, so the plan cannot warn. The new cluster's lineage is its own incarnation, which nothing has superseded.

**Fix.** None yet. A replica could stop if its incarnation has no plan in the store and the lineage before it is superseded. But a rightful restore
that undoes another looks the same in a store that it could not reach, and would be stopped for good. Next, let the `Restored` entry say that it
was made without an archive, and refuse writes, with a way out, in place of stopping.

**Test.** `known_bug_b64_disks_that_missed_a_restore_are_not_revived_by_salvaging_them`

**Cost.** None.
