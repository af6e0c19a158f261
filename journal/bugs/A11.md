# A11: after a recovery that gave up entries, feeds skip payments and a lost payment can be returned

**Status:** fixed

**How it showed.** A cursor at a position that had been given up was accepted, and so was the return of a payment that no longer
existed.

**Cause.** Cursors and the seals of returns depend on a `Restored` entry, and a recovery logged none.

**Fix.** A recovery with no proof starts its views half a billion further on, which every replica can see and no older cluster has
reached. A primary in such a view logs `Restored` before anything else, with `Open` in the same request. Until that is applied, no
feed starts.

From level 3 the entry also says how many of the last kept entries may never have been committed, so that cursors among those
are refused too. The plan puts that count in the low bits of the incarnation. What remains below level 3 is [A40](A40.md).

An older primary would not log the entry, and once it had logged anything else, lost cursors were accepted for good. So the recovered
disks require level 3 until the entry has been applied, and then take the older release again.

**Test.** `a_recovery_that_keeps_an_abandoned_entry_refuses_cursors_from_its_position`,
`a_recovery_that_gives_up_entries_refuses_cursors_from_beyond_the_kept_log`,
`rule_18_an_old_release_does_not_start_until_a_recovery_that_gave_up_entries_is_in_the_log`

**Cost.** Two positions. Consumers of feeds see a new incarnation. The first start after such a recovery needs this release, without
`--max-level`.

**Review.** The script passes. A level 2 ledger was recovered, run mixed, upgraded and rolled back, with equal state hashes. That showed the
fault under an older primary, and a second review fixed it.
