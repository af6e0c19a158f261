# A11: after a recovery that gave up entries, feeds skip payments and a lost payment can be returned

**Status:** fixed

**How it showed.** A cursor at a position that had been given up was accepted, and so was the return of a payment that no longer
existed.

**Cause.** Cursors and the seals of returns depend on a `Restored` entry, and a recovery logged none.

**Fix.** A recovery with no proof appends `Restored` to the kept log, with `Open` in the same request if the ledger was open. Its incarnation number says
how many of the last kept entries may never have been committed, so that cursors among those are refused too ([A40](A40.md)).

At first the entry was left to the first primary. An older one would not log it, so the disks refused that release until then, which put a condition on the
promise of rollback. Now `recover` writes the block itself, and the condition is gone. The block that it replaces is saved, so a plan can still be
run again or replaced. Disks that were recovered in the first way still get their entry from the primary.

**Test.** `a_recovery_that_keeps_an_abandoned_entry_refuses_cursors_from_its_position`,
`a_recovery_that_gives_up_entries_refuses_cursors_from_beyond_the_kept_log`,
`rule_18_an_old_release_may_be_the_first_to_lead_after_a_recovery_that_gave_up_entries` (deleted in 5f67beb5),
`a_recovery_that_is_cut_short_never_serves_without_its_entry_and_can_be_finished_later`,
`a_block_that_an_abandoned_plans_entry_replaced_is_put_back_for_a_better_plan`,
`an_abandoned_plans_entry_outranks_no_log_even_if_its_disk_has_lost_its_superblock`,
`a_disk_that_was_recovered_without_its_restored_entry_is_migrated_with_its_doubt`,
`a_recovery_without_a_proof_leaves_a_restored_ledger_as_open_or_closed_as_it_was` (deleted in 5a012422)

**Cost.** Two positions. Consumers of feeds see a new incarnation. If the ledger has been restored or recovered before, and no disk shows that it has been open
since, it needs `mendlog open`, as the plan says.

**Review.** The script passes. A level 2 ledger was recovered, run mixed, upgraded and rolled back, with equal state hashes. That showed the
fault under an older primary, and a second review fixed it.
A third review ran it on real processes: a ledger founded by the level 2 release was recovered or salvaged from a deposed primary's disk, started first on
either release, run mixed, rebuilt and raised. State hashes agreed, and this release refused the right cursors. A later restore to a point did not: [A61](A61.md).
A fourth started disks that were recovered in the first way, recovered them again, and rolled back after both ways. It held, and the first way now has a test.
A fifth returned a lost payment from among the doubted positions: [A118](A118.md).
