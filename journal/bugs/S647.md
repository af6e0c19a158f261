# S647: a restored cluster deleted old indexes that its new stores lacked

**Status:** fixed

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After `restore --history all`, the cluster was started with two new, empty stores. Each replica at once deleted the index runs from before the ID window. Late retries got `UNAVAILABLE` until those had been recomputed.

**Cause.** A replica kept those tables only if it had no archive at all. With any store, it took the log's word that they were archived, but that was said of the old stores.

**Fix.** A restored replica that has pruned nothing keeps whichever of them it has, until its own stores have every epoch that the log marks as archived. It does not fetch one that it lacks, or every restart would download them all.

**Tests.** `a_restored_replica_keeps_the_old_indexes_until_its_stores_have_that_history`.
