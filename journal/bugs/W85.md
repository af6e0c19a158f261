# W85: adding an old store again halts a running cluster, for a branch that a plan gave up

**Status:** fixed

**Found by** an independent test of the fixes for stores, by a model.

**How it showed.** A restore gave up ten payments in a store, which was then dropped. Two recoveries later it was added again, and the cluster halted.

**Cause.** Since [W50](W50.md), only the present incarnation's record excused a branch.

**Fix.** That of [W55](W55.md): every plan in the log counts.

**Test.** `a_dropped_store_may_return_with_a_branch_that_an_earlier_plan_gave_up`

**Cost.** A bisection of the log for each plan, when such a store returns.
