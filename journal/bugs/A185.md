# A185: `recover` gives up archived payments for the disks of a copy that was itself recovered

**Status:** fixed

**How it showed.** In the review of [A123](A123.md). A staging copy was made by running `recover` on one copied disk, and took payments of its own.
Its disks were then given to a recovery with the real store. The plan passed, and gave up the real payments.

**Cause.** An incarnation of an earlier generation was taken for abandoned if its log was no longer and ended no later. Nothing in the store said so.

**Fix.** Every incarnation's last block must be in the kept log, by hash.

**Test.** `a_recovery_is_refused_if_its_disks_are_from_a_copy_that_was_itself_recovered`

**Cost.** See [A191](A191.md).

**Review.** The first fix still went by length and time in a store that the copy had written to: [A191](A191.md).
