# B100: a restore to an early point misses a fork just before it

**Status:** fixed

**How it showed.** Found in review of [B91](B91.md). A fork had no record, and the copy had gone on for long after it. A restore to a point soon after the fork kept
the copy's entries. If there was little history before that point, the plan had no warning at all, and `--read-history` changed nothing.

**Cause.** The search for a second log went back from the newest checkpoint, and not from the one that the plan starts from.

**Fix.** Since [B102](B102.md), it covers all the history before the newest.

**Test.** `a_restore_to_a_point_looks_for_a_fork_before_its_own_checkpoint`

**Cost.** See B102.

**Review.** The second search that first fixed this became needless. The plan now refuses and lists both logs, where it only warned.
