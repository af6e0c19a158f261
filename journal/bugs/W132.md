# W132: three old machines start without the successors that are calling them

**Status:** fixed

**Found by** an independent test of a fix on real processes, by a model.

**How it showed.** One voter missed two replacements and a cold start, and three machines went back to before them. Those four served without 20 payments, although both successors were up.

**Cause.** The old members had no address for the successors, and ignored a claim that they could not verify ([K55](K55.md)).

**Fix.** A newer member that calls and claims a seat now holds up a cold start, unless every seat denies its roster's cold start. A running cluster ignores it.
Like any witness, it must be heard within the grace period.

**Test.** `three_old_disks_and_a_lagging_voter_wait_for_successors_that_they_cannot_call_back`

**Cost.** A copy's successor that can send to the real cluster holds up a cold start that lacks a voter, until it is stopped. The status names it.
