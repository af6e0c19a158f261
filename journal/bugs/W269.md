# W269: a new cluster waits for good beside two disks with unreadable sectors

**Status:** open

**Found by** a run of fresh seeds, by a model.

**How it showed.** In seed 1000000007000578 of five replicas, nothing had been committed. Two replicas waited to read their own disks, and a third counted as empty, so no view formed.

**Cause.** Not traced. Three of five disks were faulty, so the simulator may be wrong to expect a start.

**Fix.** None was tried.

**Test.** `known_bug_w269_a_new_cluster_serves_although_two_disks_have_unreadable_sectors`
