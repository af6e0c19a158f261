# A100: `recover` overwrites an abandoned block with no report and no copy

**Status:** fixed

**How it showed.** In the review of [A96](A96.md), on the same disks. The plan listed nothing as dropped, and the abandoned payment was overwritten.
[F4](F4.md) promises that every dropped intact block is reported and copied, since old disks may have made it the only copy of an acknowledged entry.
Nor did a plan mention blocks of the overflow area for which the replica had not yet vouched.

**Cause.** A survey saw one block in each place. The simulator's check looked at the log only after the plan had overwritten it, and never at the overflow area.

**Fix.** A survey also lists the hidden blocks, in the log or in the overflow area. Those that are not kept are reported, and copied to the end of `recovery-N`,
where a second run finds them. The checker compares the whole log before and after, and reads the overflow area.

**Test.** `a_recovery_reports_a_block_that_the_overflow_area_replaces`,
`a_recovery_that_is_cut_short_still_reports_and_copies_what_the_overflow_area_replaced`

**Cost.** Each survey reads the overflow area, 32 MiB. `recovery-N` has one more field, which older releases ignore. Surveys that an earlier build saved must be made again.

**Review.** Its planted bug is caught. A damaged block was still hidden: [A122](A122.md). The checker now allows a copy at the end only for a block that the overflow area has or can hide.
