# B99: a recovered copy hides the real log if the fork has no record

**Status:** fixed

**How it showed.** Found in review of [B91](B91.md) and [B92](B92.md), by making both faults at once. A copy wrote a longer log to the store, was recovered, and ended an epoch.
No replica had recorded the fork. On real processes a restore kept the copy's log with no warning, and `archive verify` passed.

**Cause.** B91's search read only the objects of the incarnation that is restored. For an earlier one, B92 read only the record.

**Fix.** If another incarnation's longest log is part of the kept one, and no restore has replaced it, its objects are searched in the same way.

**Test.** `a_copy_that_was_recovered_after_it_wrote_to_the_store_does_not_hide_the_real_log`

**Cost.** That search is made once more for each recovery since the last restore. `archive verify` makes it over all the history.

**Review.** Read, and tried for false warnings in the operator's random steps. Nothing was found. Since [B102](B102.md), a plan too searches all the history.
