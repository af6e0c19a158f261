# T9: objects count as archived although their flush failed

**Status:** fixed

**Found by** an independent test of disk faults under load, by a model.

**How it showed.** For ten seconds, flushes of one directory failed in both stores. The status called them healthy, and the replicas pruned. A later power cut took 226 blocks from both. The file system was one that keeps no name which was not flushed.

**Cause.** A put renames an object into place, and then flushes its directory. If that fails, the object stays visible, and every replica takes a listed object for stored. So no second put ever came.

**Fix.** A listing flushes each directory of objects that it has read, and fails if it cannot. Removing the object after a failed flush was rejected: it does not cover a writer that dies, and a peer may have listed it already.

**Test.** `no_process_lists_an_object_until_its_name_has_been_flushed`

**Cost.** One flush for each listed directory that has changed, off the payment's path. A store whose flushes fail cannot be listed, unless it is mounted read-only.
