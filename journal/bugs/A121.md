# A121: `recover` gives up archived payments if a copy's disks have pruned their place

**Status:** fixed

**How it showed.** In the review of [A117](A117.md). The disks were from a copy that had a store of its own, and had pruned beyond the end of the real store's log.
Their plan passed its check against the real store.

**Cause.** A hash that the disks no longer had was taken for agreement.

**Fix.** The hash is read through all the stores that were given. If none has it and a disk has pruned it, the plan is refused.

**Test.** `a_recovery_is_refused_if_the_archive_ends_in_history_that_the_disks_have_pruned`, `a_store_that_ends_in_pruned_history_is_compared_by_way_of_the_other`

**Cost.** If the only store that can be read ends before the disks' history begins, a recovery needs `--no-archive`.

**Review.** A damaged hash, or surveys alone, still counted as agreement: [A123](A123.md).
