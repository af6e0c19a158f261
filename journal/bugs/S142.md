# S142: a plan asks for `--gone` for a cluster that an earlier plan found sealed

**Status:** fixed

**Found by** an independent test of the runbooks, by a model.

**How it showed.** After a plan that was abandoned or undone, the next listed the first cluster again. If the sealed disks were not among its sources, it asked for the operator's word, which teaches operators to give that word.

**Fix.** The fence's record lists the incarnations that seals have stopped, and every later record keeps that list.

**Test.** `a_later_plan_needs_no_word_for_a_cluster_that_an_earlier_one_found_sealed`
