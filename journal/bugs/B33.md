# B33: a plan says that nothing is lost although old history has no copy

**Status:** fixed

**How it showed.** Found in review. An early log file was gone from every disk, or from the store. The plan said "Entries lost: none that
was acknowledged", and `--yes` took it. Balances were right, and reads of those entries could never succeed.

**Cause.** A plan read the log only from its base checkpoint on.

**Fix.** A plan reads the older history by hash, from the stores and the disks, and warns of any that is lost. Where an index is lost, it follows the
log's own hashes. Reading years of history would hold up a restore for days. So with over 4 GiB in an archive, it does so only for `--read-history`.
Otherwise the unread history is itself a warning, and the plan claims only that nothing after the checkpoint is lost. A plan that is read back from
a store claims nothing new. Listing the keys was rejected: it cannot show that an object is intact, so the warning would have to stay.

**Test.** `a_salvage_alone_warns_of_old_history_that_no_disk_has`, `a_plan_warns_of_pruned_history_that_the_archive_has_lost`,
`a_plan_reads_archived_history_by_hash_and_takes_no_lost_index_for_lost_entries`, `a_plan_that_has_not_read_a_long_history_warns_of_that` (deleted in 6033abcc)

**Cost.** Speed: making a plan reads up to 4 GiB more, and the whole log with `--read-history` or without an archive.

**Review.** The fix made `--yes` read years of history unasked: [B70](B70.md). On real processes, a plan warned of history that the store had lost.
