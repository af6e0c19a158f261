# V11: `status` misreports the upgrade to level 5

**Status:** fixed

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** It said that every replica offered level 5 while an old one was down, and named none of level 4's faults. A raise also succeeded beside a running 0.4.0 standby, which then exited.

**Cause.** The status counted answers, so a standby stood in for a seat. Its list of risks and the alerts ended at level 4. The primary asked only voters for their levels.

**Fix.** Each seat must have answered. The risks and `MendlogLevelBelow5` are added. A standby that is in reach and offers less refuses the raise. One that is down does not, since the cluster does not depend on it.

**Test.** `an_upgrade_is_not_ready_while_a_standby_is_old_or_a_voter_is_down`, and `deploy/alerts.test.yml`.

**Cost.** Running standbys must be upgraded or stopped before a raise.
