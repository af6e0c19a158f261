# S823: a transfer from before a restore passes the fence if the log's time is ahead of the clocks

**Status:** fixed

**Found by** fresh seeds on 4f2e208f: 8200000000100012 and 8200000000100113 with one replica, and 8200000000300099 with three. Each broke `Once`, with "passed the fence of a restore". It was not shown on real processes.

**How it showed.** Wrong clocks had put the log's time about a day ahead, so the restored ledger was opened at a time that the right clocks had not reached. A sender that was already marked then sent an old request again, without naming the incarnation.
Its version 7 ID was dated two hours ahead of the clocks, and so before the opening. It was logged. All three happened to be refused for other reasons.

**Cause.** 0.6.0 has it too. A date that is ahead of the clock shows nothing, so the transfer counts as undated, and an undated one passes once its sender is marked. That is right for a date after the opening. But a date before the opening shows that the transfer may be old, whatever the clock says.

**Fix.** `Restores::is_new` compares the date with the opening first. Such a transfer already waited for the marks, and no stored byte or logged outcome depends on this.

**Test.** `a_date_before_the_opening_is_old_although_it_is_ahead_of_the_clocks`. The three seeds fail without the fix, and pass with it.

**Cost.** Such a request must name the incarnation, as every other that is dated before the opening must.
