# K21: a plan does not list a standby that only a checkpoint names

**Status:** fixed

**Found by** the project's own list of limitations, and shown on real processes by an independent test of the known bugs, by a model.

**How it showed.** A standby that had never reached the store was the only survivor, with 20 more payments. A plan from the store did not list it as not read.

**Cause.** The census took rosters from superblocks, and from the log after the newest checkpoint.

**Fix.** It also reads the roster in that checkpoint's snapshot, and in that of any other log.

**Test.** `a_plan_lists_a_standby_that_only_a_checkpoints_roster_names`.

**Cost.** A plan parses the part of a snapshot that has no balances or holds.
