# W263: the simulated operator cannot restore across a hole in every store

**Status:** fixed

**Found by** a run of fresh seeds, by a model.

**How it showed.** In seed 1000000004014301 of three replicas, every disk was lost, and the plan was refused because its sources' logs could not be compared.

**Cause.** A gap in the simulator. One store had lost the object with blocks 57 to 63, and the other was full and ended at block 56. No hash leads across that hole, so the planner rightly listed two logs and asked for one to be named.
The simulated operator had no case for that.

**Fix.** The operator names the furthest log, but only if an object was lost or damaged, every listed log is a part of the committed one, and some block between them is in no store. An independent reader found a first form too wide: it asked only that no single store had the furthest whole. The plan is then checked as usual.

A second reader found it still wider than it need be. Each branch now needs a hole of its own. The operator still does not demand that the index is lost too.
Salvaged disks play no part, since the operator has already left them out by then.

**Test.** `a_hole_in_every_store_explains_only_the_branches_that_end_before_it`. `the_operator_names_the_furthest_log_when_a_hole_has_cut_it_in_every_store` runs the seed.

**Cost.** None. Only the simulator changed.
