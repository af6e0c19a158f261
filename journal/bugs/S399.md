# S399: a restore blames a start when its only anchor has lost its record

**Status:** fixed

**Found by** seed 3385418212000133 of six replicas on ab0a1ee8, and again by 396879462000193 on 7d87d4e2.

**How it showed.** The only store garbled the plan's own record as it was put. The operator declared that anchor lost, as the manual says. The restore then said that a cluster had been started since the plan was made.

**Cause.** The refusal is right, since nothing is left to show that none was. Its message named only the other cause, and the simulated operator did not follow its advice.

**Fix.** The message names both. The operator makes a new plan, but only if every anchor's last record was garbled. Both seeds then pass. It has no scripted test.
