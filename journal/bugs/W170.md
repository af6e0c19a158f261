# W170: old disks start without successors that they know as standbys

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** [W132](W132.md)'s steps, but the snapshots were taken after the standbys had been added with a mistyped address, which was corrected later. Four replicas served without 20 payments while both successors were calling them.

**Cause.** That fix heeded an unreached caller only if its number was too new for the roster. The kind of bug is any caller that cannot be called back.

**Fix.** Any member that claims a seat which the known roster does not give it holds up a cold start, until its present process has been reached.

**Test.** `old_disks_also_wait_for_unreached_successors_that_they_know_as_standbys`

**Cost.** The same as W132's, for standbys behind a one-way cut.
