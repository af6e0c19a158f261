# A185: `recover` gives up archived payments for the disks of a copy that was itself recovered

**Status:** fixed

**How it showed.** In the review of [A123](A123.md). A staging copy was made by running `recover` on one copied disk, and took payments of its own.
Its disks were then given to a recovery with the real store. The plan passed, and gave up the real payments.

**Cause.** An incarnation of an earlier generation was taken for abandoned if its log was no longer and ended no later. Nothing in the store said so.

**Fix.** That holds only in a store that the disks' own incarnation has used. In any other, every incarnation's last block must be in the kept log, by hash.

**Test.** `a_recovery_is_refused_if_its_disks_are_from_a_copy_that_was_itself_recovered`

**Cost.** If a recovery has given up a store's entries, and its cluster has never reached that store, the next recovery must leave it out too.
