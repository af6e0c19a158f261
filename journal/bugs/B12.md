# B12: a restore that is run again makes old disks

**Status:** fixed

**How it showed.** After the restored cluster had taken 100 payments, the same command filled four more directories, which
served without them. It happened with no archive, and with a store that refused the new log.

**Cause.** The lack of new log objects was taken to mean that the cluster had not run.

**Fix.** A restored cluster writes a `started` object as soon as it has formed a view, and no more disks are filled after
that. A cluster that cannot write to its store cannot say so. So the restore itself records each directory that it finishes.
Once a majority is recorded, the cluster could have run. A second directory for a recorded replica is then refused, and one
for another replica counts as empty until it has caught up. No payment waits for any of this. Without an archive, filling only
some directories needs `--never-started`, and no directory is filled beside one that has been used. That flag is the
operator's word, and nothing can check it.

**Test.** `a_plan_fills_no_more_disks_once_its_cluster_has_started_even_if_no_log_is_archived`,
`a_plan_fills_no_more_disks_after_its_cluster_ran_cut_off_from_the_archive`,
`a_disk_that_is_filled_after_a_majority_cannot_make_a_cut_off_cluster_lose_a_payment`,
`a_cluster_of_any_size_starts_on_disks_filled_one_by_one_with_a_crash_at_each_step`,
`without_an_archive_only_the_operators_word_fills_some_of_the_directories` (deleted in 7f077254)

**Cost.** One more object in the archive, and one for each directory. Availability: the first view needs the first four
directories that were finished, unless the others were filled with `--never-started`. If one of the four is lost, `mendlog recover` starts the rest.

**Review.** The first fix left out a cluster that never reached its store. The records of filled directories were added in review.
A second review found [B60](B60.md). Restores that the previous release began, published or not, were finished on real processes, and that release ran on new ones.
