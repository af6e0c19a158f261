# A11: after a recovery that gave up entries, feeds skip payments and a lost payment can be returned

**Status:** fixed

**How it showed.** A cursor at a position that had been given up was accepted, and so was the return of a payment that no longer
existed.

**Cause.** Cursors and the seals of returns depend on a `Restored` entry, and a recovery logged none.

**Fix.** A recovery with no proof starts its views half a billion further on, which every replica can see and no older cluster has
reached. A primary in such a view logs `Restored` before anything else, with `Open` in the same request. Until that is applied, no
feed starts.

**Test.** `a_recovery_that_gives_up_entries_refuses_cursors_from_beyond_the_kept_log`

**Cost.** Two positions. Consumers of feeds see a new incarnation. The recovered replicas must run this release for the entry to
come first.
