# W62: a moved replica that reaches one of two stores claims in neither

**Status:** fixed

**Found by** an independent test of moves on real processes, by a model.

**How it showed.** After a power cut with a site down, one replica had a new address and no route to store B. Nothing served, and the status asked for a waiver of the healthy store A.

**Cause.** A replica claimed a home only once every store had agreed with the log for that replica itself.

**Fix.** It passes over a store that it cannot reach, once every store that the log records has agreed for some member of the view. That needs level 4.
The first fix matched stores by URL, and failed the tester's script, in which that replica has its own URL for B.

**Test.** `a_replica_that_has_moved_counts_although_only_its_peers_reach_one_store` (deleted in 6a218109)

**Cost.** Store B learns of the move late. A store that answers and refuses the write still holds up a start that needs a moved replica, until it is waived.
