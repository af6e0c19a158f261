# S697: just after a recovery, `archive verify` said that the kept log was not in the ledger

**Status:** fixed

**Found by** a model, while it worked on the reports of a restore.

**How it showed.** Until the recovered cluster had uploaded its log, the command listed the parent's log as `NOT IN THE LEDGER`, and offered a token to give it up.

**Cause.** It compared the stores with the log that it could follow under the new incarnation. A recovery uploads no blocks, so that log was still empty.

**Fix.** The comparison uses the head that the recovery's stored plan kept, if the followed log is shorter. A first attempt took that head from the incarnation's origin, which names no parent after a recovery. The checker finds those blocks by their hashes, under any incarnation.

**Test.** `a_check_of_the_archive_lists_no_kept_entry_as_lost_just_after_a_recovery`, with and without a store that lacks the end of the kept log.
