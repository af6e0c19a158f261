# W55: a store that was declared gone halts the cluster at a new URL

**Status:** open

**Found by** an independent test of the checks of stores and of plans, by a model.

**How it showed.** A restore declared a store gone. It was added again at another URL, and the cluster halted for the entries that only it had. So it did at its own URL, after a later recovery. A dropped store that is added again two plans later does the same, since [W50](W50.md) was fixed.

**Cause.** A plan names a store that it did not read by its URL, and only the latest plan counts.

**Fix.** None yet. No plan has listed those entries, so halting errs on the safe side. A fix would record the store's ID in the plan, and carry it to later ones.

**Test.** `known_bug_w55_a_store_that_was_declared_gone_may_return_at_another_url`

**Cost.** None.
