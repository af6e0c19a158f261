# W54: an older copy of a branch that was given up halts the cluster

**Status:** fixed

**Found by** an independent test of the checks of stores and of plans, by a model.

**How it showed.** A restore gave up positions 17 to 36. A store was later replaced by one that had been seeded from a backup, with 17 to 26. The cluster halted, and asked for a plan.

**Cause.** The record names a branch by its last hash.

**Fix.** A branch also counts as given up if its last block lies in an accepted branch that some store still has. Matching by positions was rejected, since a fork has the same ones.

**Test.** `the_beginning_of_a_branch_that_was_given_up_is_recorded_but_a_fork_from_it_is_not`

**Cost.** If no store has the longer branch any more, the cluster still halts.
