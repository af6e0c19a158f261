# W55: a store that was declared gone halts the cluster at a new URL

**Status:** fixed

**Found by** an independent test of the checks of stores and of plans, by a model.

**How it showed.** A restore declared a store gone. It was added again at another URL, and the cluster halted for the entries that only it had. So it did at its own URL, after a later recovery.

**Cause.** A plan names a store that it did not read by its URL, and only the latest plan counted.

**Fix.** Before it halts, a replica goes back through the plans in its log. The log before a plan gives the ID of each store that was declared gone, so no format changed. A backup has that ID too, and the plan may have read it. So the ID excuses no store that holds the plan's list.

**Test.** `a_store_that_was_declared_gone_may_return_at_another_url_and_after_later_plans`

**Cost.** When such a store returns, up to an epoch of the log is read for each plan that declared anything gone. If no store in use has that plan's list any more, the cluster still halts.
