# B19: a store that began as a copy is credited with the other's log

**Status:** fixed

**How it showed.** The second store refused writes for 2 s. All six then called it up to date, and it had a hole.

**Cause.** Both stores had one ID, and a replica took the first of a peer's stores with that ID.

**Fix.** Stores with one ID are matched by their places in `--archive`, and the audit of [B4](B4.md) checks a peer's word within 3 s. Two
URLs for one store are still taken for two stores.

**Test.** `a_store_that_began_as_a_copy_of_the_other_is_not_credited_with_the_others_log`

**Cost.** None.

**Review.** The fix was read, and its script was run again. Nothing new was found.
