# S753: without a privilege, background work has the priority of commits

**Status:** fixed

**How it showed.** A crowded backup that could not lower its nice values still cost the primary its quorum, after the fix of S750.

**Cause.** Only the urgent threads changed their nice values, which needs the privilege.

**Fix.** Without it, the background threads raise theirs by five. They then yield to other programs in the same control group too. [The journal](../a-crowded-replica.md) has the figures and the costs.

**Test.** `commits_outrank_background_work_with_or_without_permission`.
