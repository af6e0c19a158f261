# A192: one disk that has run lets `recover` give its plan to snapshots of the others

**Status:** fixed

**How it showed.** In the review of [A186](A186.md). The recovered cluster archived a payment, and five of its disks were replaced by snapshots from before the recovery.
The sixth had stopped before the payment. With the saved surveys, and all six on one machine, the plan passed its check against the store.

**Cause.** The plan's own incarnation was not compared if any disk on the machine had installed one of its views.

**Fix.** It is compared unless all the disks on the machine have, or enough to form a view.

**Test.** `a_plan_is_refused_for_snapshots_of_its_disks_beside_one_that_has_run_in_its_cluster` (deleted in 6033abcc)

**Cost.** A late disk needs `--no-archive` even if its machine has another that has run.

**Review.** Read with every other way to skip the comparison. This one held, and three others gave no warning: [A196](A196.md).
