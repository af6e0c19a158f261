# E71: a restart forgets the blocks that a scrub skipped

**Status:** fixed

**How it showed.** A scrub skipped blocks whose hashes could not be repaired yet, and the replica was restarted. It left the damage to the next background pass, which can be almost two scrub periods after the damage was done.

**Cause.** The list of those blocks was only in memory.

**Fix.** While there are any, the superblock's `scrubbed` is all ones, and the next process scrubs everything.

**Test.** `blocks_that_a_scrub_skipped_are_checked_after_a_restart`

**Cost.** Such a restart is followed by a full scrub, within the budget for background work. Format: an earlier release takes the value for the end of a pass.

**Review.** After a rollback, 2245b39e and a407ea2a skip the rest of one background pass, and then scrub as usual.
