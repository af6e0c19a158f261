# A11: after a recovery that gave up entries, feeds skip payments and a lost payment can be returned

**Status:** fixed

**How it showed.** A cursor at a position that had been given up was accepted, and so was the return of a payment that no longer
existed.

**Cause.** Cursors and the seals of returns depend on a `Restored` entry, and a recovery logged none.

**Fix.** A recovery with no proof starts its views half a billion further on, which every replica can see and no older cluster has
reached. A primary in such a view logs `Restored` before anything else, with `Open` in the same request. Until that is applied, no
feed starts.

From level 3 the entry also says how many of the last kept entries may never have been committed, so that cursors among those
are refused too. The plan puts that count in the low bits of the incarnation.

**Test.** `a_recovery_that_keeps_an_abandoned_entry_refuses_cursors_from_its_position`,
`a_recovery_that_gives_up_entries_refuses_cursors_from_beyond_the_kept_log`

**Cost.** Two positions. Consumers of feeds see a new incarnation. The recovered replicas must run this release for the entry to
come first.

**Review.** The script passes. A level 2 ledger was recovered, run mixed, upgraded and rolled back, with equal state hashes. Under a
primary of the older release the entry comes late, so cursors below it are accepted, and this release's replicas start no feed until then.
