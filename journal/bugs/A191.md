# A191: `recover` gives up archived payments for a recovered copy that wrote to the real store

**Status:** fixed

**How it showed.** In the review of [A185](A185.md). A copy was made by running `recover` on an old disk, and archived payments of its own in the real store.
Its disks were then given to a recovery. The plan passed, and gave up a real payment.

**Cause.** In a store that the disks' incarnation had used, an earlier one was taken for abandoned if its log was no longer and ended no later.

**Fix.** The exception is gone. Every incarnation that no restore has replaced must end in the kept log, by hash.
If the disks have lost an earlier one's hash, their own incarnation's archive gives it. Without that, a random disaster was refused.

**Test.** `a_recovery_is_refused_if_its_disks_are_from_a_recovered_copy_that_wrote_to_the_real_store`,
`a_disaster_may_leave_only_the_archive_to_show_an_earlier_incarnations_last_block`

**Cost.** A store looks the same after a recovery that gave up archived entries on purpose. So every later recovery is refused for that incarnation, and needs `--no-archive`.
The refusal gives all its reasons, so the operator can see whether there is another.

**Review.** A recovered copy that had pruned was still refused, since an archive inherits only as far as a checkpoint whose hash matches. A copy that was not recovered passed: [A194](A194.md). See also [A195](A195.md).
