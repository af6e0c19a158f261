# W231: a lone replica's read is stale after its state is rebuilt

**Status:** fixed

**Found by** a run of fresh seeds, by a model.

**How it showed.** In seed 1000000004013685 of one replica, the replica lost a table, and replayed its log. During the replay it answered a look-up as of position 322, although 359 had been shown before the call.

**Cause.** The read's bound was too low. While sites count as distant, a read waits for what the replicas have *recorded* as committed. A lone replica shows a commit without waiting for its record,
so its record can be a batch behind. That is hidden while the state machine has applied all that was shown. A replay passes through the earlier position.

The seed had set `far_after_timeouts` to 0. No flag sets that. With the shipped value, a lone replica answers its own heartbeats at once, and no way was found to make it take its sites for distant.

The first guess, that two rebuilds in a row let a queued look-up through, was wrong. Printing each read's bound showed 73 blocks where 75 had been shown.

**Fix.** A cluster with one voter never reads from records. It always asks for the primary's read index.

**Test.** `a_lone_replica_that_recomputes_shows_every_payment_that_it_has_acknowledged`

**Cost.** None.
