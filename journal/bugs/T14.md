# T14: a failed flush of a store's root is never repeated

**Status:** fixed

**Found by** an independent test of disk faults under load, by a model.

**How it showed.** The first flush of each root's parent failed. The cluster archived and pruned, and a power cut then took both stores whole, on a file system that keeps no unflushed name.

**Cause.** Only the call that made the root flushed its name.

**Fix.** Before its first object, each process flushes every directory above the root on that file system, whoever made them. One that it may not read is skipped.

**Test.** `nothing_is_stored_until_the_roots_own_name_has_been_flushed`

**Cost.** A few flushes for each start.
