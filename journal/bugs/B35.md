# B35: a directory that has run brings back the plan that once restored it

**Status:** fixed

**How it showed.** After a second disaster, `restore --yes` was given a directory that an earlier restore had filled. It showed the old
plan, told the operator to start the replicas, and exited with 0, having restored nothing.

**Cause.** The plan stays in the directory, and was taken for an interrupted restore.

**Fix.** Once a replica has run on a directory, the command refuses it, unless `--confirm` names that plan.

**Test.** `a_directory_that_has_run_since_its_restore_does_not_bring_back_that_plan`

**Cost.** None.

**Review.** Read. A directory that was filled and never ran still brings back its plan, and is left alone.
