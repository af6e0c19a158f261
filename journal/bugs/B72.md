# B72: a replica that misses the cold start lets old disks take payments

**Status:** fixed

**How it showed.** Found by following the runbook. Six processes on old disks, beside a directory that showed it, acknowledged a payment in 13 starts of 20
on a very busy machine. In one more run the payment was uploaded, which left two logs in the store.

**Cause.** A replica knew of a cold start only if a majority's gossip had reached it before the view did. The last to start usually had less. It then called the store
fit for a second, although it had found a longer log there, and its word outweighed the primary's alarm. If only four had started, all could miss the cold start, and never halt. Such a replica also answered reads.
Side by side under less load, the old build took a payment in 6 starts of 20, and the new one in none. It took none in 30 more.

**Fix.** A replica that has found a longer log in a store since its first audit does not call it fit. And a start is cold if no gossip shows a replica serving, provided that
some gossip has come or that this replica leads the view. A replica that joins later refuses reads on its peers' alarm.

**Test.** `replicas_that_join_old_disks_late_do_not_lift_the_halt`, `old_disks_are_noticed_even_if_a_vote_overtakes_its_senders_gossip`

**Cost.** It caused [B73](B73.md). Beside a replica of the previous release that has lost archived entries, reads may be refused as well as writes.

**Review.** Two replicas that started together beside a forked store halted a running cluster. That is [B73](B73.md).
Six processes on old disks beside two stores refused payments in four starts of four. In the simulator the halt outlasted a restart of the primary.
