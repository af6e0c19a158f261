# A162: a copy's payment replaces one that full disks have vouched for

**Status:** fixed

**How it showed.** In reading [A53](A53.md)'s first fix. Three full disks vouched for a view, a retry was answered, and the power failed. They then started with one disk of a copy, whose payment won.

**Cause.** A superblock's commit point cannot pass the end of its log, so vouching was taken for a record.

**Fix.** The superblock records how much of the vouched log is committed, and the replica reports that in a view change. No log may then reach a reported commit point, so a candidate that has
failed four times fetches as much as an overflow area holds. `recover` refuses a log that contradicts such a record, and claims no proof for one that lacks it.

**Test.** `rule_17_a_copys_payment_does_not_replace_one_that_full_disks_have_vouched_for`,
`a_recovery_refuses_a_copy_whose_payment_would_replace_one_that_full_disks_have_vouched_for`, `an_abandoned_block_does_not_hide_the_overflow_area_from_a_view_change`

**Cost.** Format: 40 more bytes in a superblock that vouches, which takes level 3. At first they did not always fit: that was [A166](A166.md).
Surveys that an earlier build saved must be made again.

**Review.** With a vouched commit, cold starts of four served it, with or without room, and recoveries kept it, even with both of its logs wiped. The new bytes are zeros on earlier disks, and earlier builds ignore them.
