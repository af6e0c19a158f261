# A3: with three or five replicas, one old disk loses payments

**Status:** fixed

**How it showed.** A bare majority acknowledged a payment and stopped. One of them came back from a backup, beside the replicas
that never had the payment. They served, and used its position again.

**Cause.** A majority of suspects was a trusted set. At an odd size, two majorities may share only the old disk.

**Fix.** A set with suspects in it needs one more than a witness set (`Quorums::cold_start`). A majority is enough only if every
replica has answered, and the others are empty or have said that they lack their logs. A holder that reports and then falls silent
is waited for. What that exception leaves is [A31](A31.md). Random runs now roll disks back at these sizes.

A random run then showed that a holder with a damaged last block was set aside with its intact entries. That is now allowed only if
the lost block is the only one beyond the commit point.

**Test.** `a_holder_whose_last_block_is_lost_is_not_set_aside_beside_an_old_disk`,
`a_majority_that_shares_only_an_old_disk_with_the_holders_waits`,
`a_holder_that_reports_but_supplies_no_blocks_is_waited_for_beside_an_old_disk`

**Cost.** Three replicas that have all restarted need `recover` if one has lost part of a longer uncommitted tail.
Availability at odd sizes. Unless a majority has stayed up, a view needs all of three replicas, or four of five, and so
does the first view after `recover` or `restore`. Three replicas wait ten seconds for one whose superblock is unreadable. Nothing
changes for six.

**Review.** The scripts pass. Every threshold is unchanged for six replicas. The exception for when all have answered also lost an
entry that is intact on a disk without a superblock: see A31.
