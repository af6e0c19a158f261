# S104: two slow clocks date a restore's fence too early

**Status:** fixed

**Found by** an independent test of [the fence](../restore-fence.md) on real processes, by a model, before any release had it.

**How it showed.** A ledger was opened with four of six replicas, two of them 30 s slow. A queued retry of a forgotten refusal was paid.

**Cause.** While the clocks disagree, an entry has the lower bound of the time, and so had the `Open`.

**Fix.** Like a hold, the opening is refused while the clocks disagree.

**Test.** `two_slow_clocks_among_four_cannot_date_the_fence_before_a_forgotten_refusal`

**Cost.** The operator must start more replicas, or correct the clocks, before opening.
