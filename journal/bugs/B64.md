# B64: disks that missed a restore make a second cluster if they are salvaged without the archive

**Status:** fixed

**How it showed.** Found in review of [B31](B31.md). Disks that were off during a restore were restored again, with `--salvage` and no archive. That
cluster was then started with the real store, and was not stopped, although the store listed the first restore's.

**Cause.** Such disks know of no restore, so the plan cannot warn. The new cluster's lineage was its own incarnation, which nothing had superseded.

**Fix.** A restore without the archive has told no cluster to stop, and its incarnation number now says so, at every level ([A40](A40.md)). The lineage
passes over it, as over a recovery's, so the cluster stops as soon as a store says that its disks had been replaced. A rightful restore that undid
another in a different store has no such flag, and is not stopped. Nor is a salvage that went back to before its own cluster's restore.

Stopping erases nothing. `restore --salvage --from-incarnation` now takes an incarnation that the archive has never seen, so the operator can make that
cluster the ledger, with all its payments. The status points to the runbook for that.

**Test.** `disks_that_missed_a_restore_are_not_revived_by_salvaging_them`,
`a_salvaged_cluster_that_the_archive_has_stopped_can_be_made_the_ledger_with_all_its_payments`,
`a_salvage_of_the_rightful_disks_is_not_stopped_by_the_restores_before_it`

**Cost.** To undo a restore without the archive and then use that archive again takes a second restore.

**Review.** The way out was followed on real processes, and kept every payment of the salvaged cluster. The fix caused [A66](A66.md).
The cluster also stopped after each of eight sequences of salvages and recoveries without the archive, at levels 2 and 3, whether or not it ran in between.
