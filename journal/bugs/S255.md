# S255: the operator's duplicates stall applying on a slow disk

**Status:** fixed

**Found by** seed 7100000000600106 with six replicas, just after 2b9591b3, whose clients were not all served in time.

**How it showed.** With no cache, applying a batch of about 140 entries made 1,575 reads, and took 2.6 s. Every answer was right.

**Cause.** The keys of [shared IDs](../one-owner.md) were looked up on the applying thread, since they depend on the accounts. Some had just been read by resolving, and the names of the operator's own IDs were no longer needed.

**Change.** Resolving looks them up, in parallel, and reuses what screening has found. Applying searches again only if an account has been opened since.

Seed 4640314678000040 on f2f06a41 has the same symptom. Seed 7200000000600052 on 95809dc3 failed in that way too, and showed the worse part. The shared IDs of a *retry* were searched too, although it does not run. That took so long that the primary was replaced, and the retry
was logged again, for ever. Retries are now left out. And where some callers have TLS and others do not, as only in the simulator, applying repeated the whole search of most batches. It now repeats only the search for unshared IDs.

**Test.** `the_operators_duplicates_are_applied_without_reading`, `the_ids_of_the_operators_retry_are_not_searched_for`. Both were written later, and count reads.
