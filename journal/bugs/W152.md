# W152: a site passes over the payments of a rival restore

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** Two sites each restored one ledger from their own store, declared the other's gone, and paid. One was later recovered, and then given the other's store. It went on without that site's payments, or halted, depending on the two plans' hashes.

**Cause.** A store that a plan declared gone is excused for the entries of earlier incarnations. The checker compared whole incarnation numbers, whose low bits are a hash, so half of all rivals passed for earlier.

**Fix.** It compares generations. The same mistake was in five more places: the `superseded` marks of an earlier release, the notes of accepted losses, `archive verify`, a plan's warning of a recorded fork, and `--from-incarnation` on a resumed plan. Those were found by reading, and have no test of their own. The comparisons that remain order one log's own ancestors, or choose among incarnations whose logs are then compared by hash.

**Test.** `a_store_that_was_declared_gone_halts_a_site_if_a_rival_restore_has_paid_there`

**Cost.** None.
