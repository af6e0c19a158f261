# S280: the raise to level 6 trusts a verdict on the anchors that is a second old

**Status:** fixed

**Found by** a model's reading, after [a start had waited as the raise began](../results/2027-01-10-copies-finished.md#the-start-that-waited-as-the-raise-began).

**How it showed.** The anchors' record listed only the replicas that were up when it was written. The others started, the level was raised within the second, and the power failed.
The cold start was still at level 5, where it needs a majority of its machines in the record, so it waited. Its disks already refused the earlier release. Nothing was lost.

**Cause.** The primary called the anchors ready if the record was current for the replicas that it knew then.

**Fix.** They are ready only if the record lists every voter. A majority would not do, since the start that follows may lack a site. The raise needs every voter anyway, so it waits at most for one more write.

**Test.** `a_raise_that_follows_a_sites_return_at_once_waits_until_the_anchors_list_its_machines`
