# A122: a stale block in the overflow area hides a damaged one that `recover` could have spliced

**Status:** fixed

**How it showed.** In the review of [A100](A100.md). Every superblock was lost, and an acknowledged block was damaged on both disks that had it, in different entries.
One had an abandoned block in that place of its overflow area. The plan ended before the damaged block, and did not report or copy that disk's copy.

**Cause.** The overflow area's block stands in wherever the log has no intact one, so the survey never saw the damaged bytes.

**Fix.** The survey lists them too, unless their header names the same block. If they are dropped, they are copied to the end of `recovery-N`.

**Test.** `a_stale_overflow_area_does_not_hide_a_damaged_block_that_a_recovery_can_splice`

**Cost.** Each survey reads the overflow area once more. If the plan keeps the overflow area's block, it copies and overwrites the damaged one, so a second run has another token.

**Review.** It held with each set of lost superblocks and with power cuts. The log could hide the area's damaged block in turn ([A132](A132.md)), and an overwritten one had no copy ([A125](A125.md)).
