# K130: a replica that is catching up reports blocks as lost

**Status:** fixed

**Found by** an independent test of commits, by a model.

**How it showed.** With no damage, replicas logged `Lost` for blocks of tables, and said that a working store was not answering. It all ended by itself.

**Cause.** The peers had pruned what the replica was fetching. A repair gives a store 130 ms for a table and 520 ms for the log before it tries other means, and it raised the alarm then too.

**Fix.** For a block that the replica never had, the alarm waits up to 29 s while a healthy store has yet to answer. For a table it also leaves time to choose a newer checkpoint. The repair itself is unchanged.

**Test.** `a_replica_that_the_others_outrun_as_it_catches_up_raises_no_alarm`

**Cost.** A true loss of such a block is reported that much later.
