# W80: one lost object of a branch that was given up halts a cold start

**Status:** fixed

**Found by** an independent test of the fixes for stores, by a model.

**How it showed.** A restore gave up 20 payments. Their store later lost one object of them, and after the next power cut the cluster asked for a plan.

**Cause.** [W57](W57.md)'s fix compares a store again when an old log changes. The piece before the hole ended in a hash that no plan had listed.

**Fix.** A piece counts as the remains of a listed branch if it lies in its places, in the same store, and the next block is missing. Such a piece halts nothing. The first version counted it as given up, and two older tests showed that a plan must still ask about it.

**Test.** `what_is_left_of_a_listed_branch_is_known_but_a_fork_beside_the_whole_one_is_not`

**Cost.** A second fork in those same places goes unnoticed, if it arrives after the plan and the listed branch is also damaged.
