# B104: a restore to a point says nothing of disks that it could not compare

**Status:** fixed

**How it showed.** Found in review of [B93](B93.md). The store held a copy's log. The one salvaged disk had the real, longer one, but had lost its blocks from the target
to the end of the store's log. The plan kept the copy's entries with no warning.

**Cause.** If no block could be compared, or only one before the target, the logs counted as agreeing.

**Fix.** They agree only if a block at or after the target does. Otherwise the plan warns that it could not compare them.

**Test.** `a_restore_to_a_point_warns_if_no_block_of_the_disks_can_be_compared`

**Cost.** A sound store draws the warning too, if it lags and the disks lack those blocks.

**Review.** A block that the archive had lost, and the disks had not, still counted as agreeing: [B106](B106.md), fixed.
