# B12: a restore that is run again makes old disks

**Status:** open, partly fixed

**How it showed.** After the restored cluster had taken 100 payments, the same command filled four more directories, which
served without them. It happened with no archive, and with a store that refused the new log.

**Cause.** The lack of new log objects was taken to mean that the cluster had not run.

**Fix.** A restored cluster writes a `started` object as soon as it has formed a view, and no more disks are filled after
that. Without an archive, filling only some directories needs `--never-started`, and no directory is filled beside one that
has been used. What is left: a cluster that has never once been able to write to any store, and a false `--never-started`.
There the second run has exactly the inputs of the first, so it cannot tell. The next thing to try is to refuse `Open` until
`started` is written. That makes the first payment wait for the archive, and the random runs open ledgers beside failing
stores.

**Test.** `a_plan_fills_no_more_disks_once_its_cluster_has_started_even_if_no_log_is_archived`,
`without_an_archive_only_the_operators_word_fills_some_of_the_directories`,
`known_bug_b12_a_plan_fills_no_more_disks_after_its_cluster_ran_cut_off_from_the_archive`

**Cost.** One more object in the archive. Once a view has formed, the remaining replicas must start on empty directories.
