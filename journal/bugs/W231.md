# W231: a read is stale after the state is rebuilt twice

**Status:** open

**Found by** a run of fresh seeds, by a model.

**How it showed.** In a simulated cluster of one, a replica lost a table, and began to replay its log from the start twice within 30 ms. It then answered a look-up as of position 322, although 359 had been shown before the call. It has not been seen on real processes, or at another size.

**Cause.** Not found. Queued look-ups are refused at a reload, a new one waits until its read index is applied, and results of an older generation are dropped. Reading showed no gap in those three.

**Fix.** None.

**Test.** `known_bug_w231_no_read_is_stale_after_two_rebuilds_of_the_state` runs the seed, so an unrelated change can hide it.
