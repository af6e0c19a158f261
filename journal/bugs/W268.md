# W268: a restore in the simulator makes no plan

**Status:** fixed

**Found by** a run of fresh seeds, by a model.

**How it showed.** In seed 1000000006000075 of six replicas, the plan was refused because its sources' logs could not be compared, and the simulated operator had no reason to name one.

Seed 1000000007013625 of five replicas fails in the same way.

**Cause.** A gap in the simulator. Both seeds restore twice. The first plan was made while the only store's listings left out keys, so it never saw the last objects of the log that it gave up.
The second plan did see them. No report names that branch, so the planner rightly listed two logs and asked for one to be named. The simulated operator had no case for that.

**Fix.** The operator names the furthest log if an earlier plan was blind in that way, the furthest was not given up, and every other was. The plan is then checked as usual. With that change both seeds pass.

**Test.** `the_operator_names_the_log_only_if_an_earlier_plan_could_not_see_the_other`

**Cost.** None. Only the simulator changed.
