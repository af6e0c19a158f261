# A194: `recover` keeps a copy's log if it is the longer of two in the real store

**Status:** fixed

**How it showed.** In the review of [A191](A191.md). A copy of the cluster was started with the real store, and wrote more than the real cluster had.
Its disks were then given to a recovery. The plan passed its check, and gave up a real archived payment with no warning.

**Cause.** Only the last block of each incarnation was compared, and that was the copy's. Nothing read the record that a replica leaves of a fork.

**Fix.** A plan is refused if an incarnation that no restore has replaced has that record, or two logs in its last 16 parts (64 MiB).
A machine that has the furthest commit point or the kept log also lists all of that incarnation's log, a page at a time, and compares the hash in each key with the kept log's.
It reads only the objects that do not match, and refuses if an intact block differs. Where the disks' hash is lost, it compares the object with the store's next blocks, and refuses if there is a hole in their place.

**Test.** `a_recovery_is_refused_if_a_store_has_a_record_of_two_logs`, `a_recovery_is_refused_if_the_record_is_all_that_is_left_of_a_second_log` (deleted in 6033abcc),
`a_recovery_is_refused_if_a_store_has_two_logs_near_its_end_and_no_record_of_them`, `a_recovery_is_refused_if_a_store_has_two_logs_far_back_and_no_record_of_them`,
`a_recovery_is_refused_if_a_hole_parts_the_real_log_from_a_copys`, `a_recovery_is_refused_for_an_old_fork_if_its_hashes_are_lost`

**Cost.** The real disks are refused too, until the forked store is left out. So is a sound store that has lost log objects just where every copy of the index is lost too.
A plan reads up to 64 MiB more for each incarnation in each store, and **its time now grows with the history:** it lists every log key, and reads the indexes, from the archive if they are pruned.
That was not timed against a real store, and may be days for years of history. The command says so first, and names `--no-archive` and its risk, but prints no progress. A report from surveys alone does not make this comparison, so a plan can be refused only when it is applied.

**Review.** The first fix missed a fork over 64 MiB old that had no record. No sound cluster was refused after several primaries, pruning, recoveries, or a restore to an earlier time or from one of two logs.
The comparison of the whole log was written in that review. In another, it refused no pruned cluster with wiped or old disks, lost superblocks, or lost or damaged objects. That review added the notice.
