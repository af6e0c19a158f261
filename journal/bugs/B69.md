# B69: payments wait for the archive if every replica has lost its checkpoints

**Status:** open, proved impossible

**How it showed.** From the inventory of limits. A cluster has pruned, and then loses both checkpoints, or one run of the ID index, on every replica. While the archive
is down too, it takes no payment that needs them. It resumes by itself when the archive is back.

**Cause.** What was lost is derived from history that only the archive has.

**Fix.** None is possible. Two histories that differ only in a pruned payment leave the same intact bytes on the disks, apart from hashes, which cannot be
inverted. A new payment must be accepted in one and refused in the other, for lack of funds or as a repeated ID. So any answer given without the archive is wrong in one of them.

Every replica's status names the block that it lacks, says that the archive is not answering, and offers no waiver, which could not help. The test checks that.

**Test.** `known_bug_b69_no_payment_waits_for_the_archive_when_every_checkpoint_is_lost`

**Cost.** None.

**Review.** The proof holds for a payment that depends on the lost state, which after the loss of both checkpoints is any payment.
