# S432: a plan that was killed between its first objects left a cluster that never existed

**Status:** fixed

**Found by** an independent test of the runbooks on real processes, by a model.

**How it showed.** A confirmed plan stores `-follows`, `-report` and `-plan`, in that order. Killed before the third, it could not be run again. The next plan listed six unread replicas of the new incarnation, warned falsely of lost payments,
and left the ledger closed behind a fence.

**Cause.** The census counted any key as the trace of a cluster, but a rerun finds its plan only by `-plan`.

**Fix.** The first two objects are no trace. The fence and every disk come after `-plan`, so the sources give the same token again, and its stored nonce gives the same incarnation.
Storing `-plan` first would have left a plan with no report, which reads as an earlier release's.

**Test.** `a_plan_that_was_killed_before_it_was_stored_whole_leaves_no_cluster_behind`
