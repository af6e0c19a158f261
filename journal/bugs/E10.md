# E10: a store that refuses writes is never read

**Status:** fixed

**How it showed.** With a full store, or the read-only key of a drill, every read of pruned history got `UNAVAILABLE`.

**Cause.** One health stood for both reads and writes.

**Fix.** Reads are refused only while a probe hangs, or cannot read the store's identity.

**Test.** `a_store_that_refuses_writes_is_still_read`

**Cost.** None.

**Review.** The fix was read, and its scripts were run again. Nothing was found.
