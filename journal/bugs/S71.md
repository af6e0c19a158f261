# S71: a replica can panic when it gives up loading a damaged snapshot

**Status:** fixed

**Found by** a run of fresh seeds, by a model.

**How it showed.** A replica found an account table damaged while it loaded its state, and turned to a peer's checkpoint. It then panicked with "a slab has a slot that was never filled".

**Cause.** The last worker to hold the shared load went on to finish it. A worker that was dropped with its part unloaded counted as done.

**Fix.** The workers count the parts that they have loaded, and the last gives no result if any is missing.

**Test.** `a_load_whose_other_worker_was_dropped_at_a_damaged_table_ends_with_nothing`

**Cost.** None.
