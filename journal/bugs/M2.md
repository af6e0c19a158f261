# M2: `open` passes over a store that is unmounted

**Status:** fixed

**Found by** an independent test of the backup and disaster tools, by a model.

**How it showed.** A store held a payment that a restored ledger lacked. With its share unmounted on the replica that was asked, `mendlog open` succeeded with no token.

**Cause.** The checker listed the empty mount point, and found no loss.

**Fix.** Before and after the comparison, each store must show the ID that the log records or that a majority has used. Otherwise it is listed as not read, which needs a token.

**Test.** `open_lists_a_store_that_is_unmounted_as_not_read`.

**Cost.** Two reads for each store.
