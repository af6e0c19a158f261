# W268: a restore in the simulator makes no plan

**Status:** open

**Found by** a run of fresh seeds, by a model.

**How it showed.** In seed 1000000006000075 of six replicas, the plan was refused because its sources' logs could not be compared, and the simulated operator had no reason to name one.

Seed 1000000007013625 of five replicas fails in the same way.

**Cause.** Not diagnosed. It may be a gap in the simulator, as [W263](W263.md) was.

**Fix.** None was tried.

**Test.** `known_bug_w268_a_restore_of_one_log_makes_a_plan`
