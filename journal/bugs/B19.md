# B19: a store that began as a copy is credited with the other's log

**Status:** fixed

**How it showed.** The second store refused writes for 2 s. All six then called it up to date, and it had a hole.

**Cause.** Both stores had one ID, and a replica took the first of a peer's stores with that ID.

**Fix.** Stores with one ID are matched by their places in `--archive`, and the audit of [B4](B4.md) checks a peer's word within 3 s.
Two URLs for one store also give one ID, and were taken for two stores. So each replica writes an object through one URL and looks for it through
the other. If it is there, the second store is reported as `duplicate`, and nothing is pruned.

**Test.** `a_store_that_began_as_a_copy_of_the_other_is_not_credited_with_the_others_log`, `two_urls_for_one_store_do_not_count_as_two_stores`

**Cost.** If two stores have one ID, one small object for each start of a replica. With two URLs for one store, the disks fill until one is corrected.

**Review.** The fix was read, and its script was run again. Nothing new was found.
On real processes, a symbolic link to the first store was reported as `duplicate` by all six, and payments went on.
