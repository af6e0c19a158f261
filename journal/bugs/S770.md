# S770: a site that returns from a cut takes itself for needed, and applies nothing for half a minute

**Status:** fixed

**Found by** the production benchmark on separate machines, at a million entries a second.

**How it showed.** After a silent cut of 20 s, both replicas logged `SkippedAhead` although four others were committing. They fetched their gap backward, and applied nothing for 37 s.

**Cause.** A backup counted the peers that could ack from the gossip that it held. After a cut its connections return one by one, over up to a second.
In one trace it skipped 0.5 ms after its first heartbeat, and 38 ms before it reached its fourth peer.

**Fix.** While the view has just committed, or has nothing to commit, a peer counts unless the backup has seen it fail or the primary no longer hears it.

**Test.** `a_site_whose_links_return_one_by_one_does_not_take_itself_for_needed`. `a_second_fault_at_the_moment_of_the_return_stops_payments_for_under_500_ms` guards the other side.

**Cost.** If a backup fails in the very moment of the return, before the returning replica has heard it, the skip may come 100 ms later. A new view has committed nothing, so a failover is as before.
