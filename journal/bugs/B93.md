# B93: damage just at the target hides another log from a restore to a point

**Status:** fixed

**How it showed.** Found in review of [B90](B90.md). The store held a copy's log, and the one salvaged disk had lost the block at `--to-position`. The plan kept the copy's
entries with no warning. And if an abandoned recovery was the newest incarnation, one lost object at the cut hid the real incarnation's entries from before `--to-time`.

**Cause.** The logs were compared only in the blocks on each side of the cut, and a block that could not be read counted as agreeing.

**Fix.** If the disks lack the last block that is kept, they are compared with the archive where the shorter log ends. Another incarnation's lost block counts as
being within a time target.

**Test.** `a_disk_that_is_damaged_just_at_the_target_still_shows_that_the_store_has_another_log`, `damage_just_at_the_target_does_not_hide_another_incarnations_earlier_entries`

**Cost.** If the disks have lost or pruned that block, the plan also warns of logs that part only after the target.

**Review.** Read, and tried for false warnings in the operator's random steps. It found [B104](B104.md).
