# S121: dropping a store strands the third anchor

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** A cluster with two stores and `--anchor` followed the runbook to drop one store. `--anchor` was then refused, since it needs two stores, but the set still held the third anchor. The status asked for a flag that could not be given, and a power cut waited for the operator.

**Cause.** The primary took only the dropped store out of the set of [anchors](../anchors.md).

**Fix.** It takes the third out too when a drop leaves one store, while the replicas still reach it. The runbook says to leave out `--anchor`.

**Test.** `the_third_anchor_leaves_the_set_with_the_second_store`
