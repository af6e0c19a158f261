# W220: a restore logs a chain's `TOO_OLD` members again as `CHAIN_FAILED`

**Status:** fixed

**Found by** the simulator's check of kept refusals against the given-up receipts.

**How it showed.** Seeds 30 and 177 of six replicas, and 38 and 39 of three, failed. `TOO_OLD` leaves it open whether the ID was ever paid, and after the restore a retry was told `CHAIN_FAILED`, which says that it was not.
The check was at first removed instead of the bug.

**Cause.** A plan's request could name one member of a chain and its outcome, and the rest got `CHAIN_FAILED`. It relied on the restored ledger to refuse old dates by itself.
But that ledger's ID window is older, and it takes no date for too far ahead while it is closed.

**Fix.** The request's number names the two members that mark the ends of the window that the chain met. [The design](../kept-refusals.md#chains-with-several-refusals) has the options.

**The check was wrong in one case,** seed 15 of six replicas. The plan asked for `TOO_OLD`, as the receipt said, but the restored window still had the ID's owner, so the entry rightly got `DUPLICATE_ID`.
For that pair alone, the check compares the receipt with what the plan asked for. The model checks that the owner exists.

**Test.** `the_members_of_a_refused_chain_that_were_too_old_stay_too_old`, and `the_late_retry_of_a_payment_that_is_kept_is_logged_again_as_its_duplicate` for the check.

**Cost.** It changes level 5. A chain of this kind may take a request of its own.
