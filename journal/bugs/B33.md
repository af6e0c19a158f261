# B33: a plan says that nothing is lost although old history has no copy

**Status:** open, partly fixed

**How it showed.** Found in review. An early log file was gone from every disk, or from the store. The plan said "Entries lost: none that
was acknowledged", and `--yes` took it. Balances were right, and reads of those entries could never succeed.

**Cause.** A plan reads the log only from its base checkpoint on.

**Fix.** Without an archive, the plan now reads all the history by hash, and warns of any that is lost. With one, it only says that it
has not read the older history, and names `mendlog archive verify`. Reading years of it would hold up a restore for days. Next, list the
keys of each epoch's log in parallel, and warn of a gap.

**Test.** `a_salvage_alone_warns_of_old_history_that_no_disk_has`,
`known_bug_b33_a_plan_warns_of_pruned_history_that_the_archive_has_lost`

**Cost.** Speed: without an archive, making a plan reads the whole log once more.
