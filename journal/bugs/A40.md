# A40: below level 3, the `Restored` entry says too little

**Status:** fixed

**How it showed.** It is what [A11](A11.md), [B13](B13.md) and [B31](B31.md) left on a ledger whose level has not been raised. A recovery or a
salvage with no proof kept a deposed primary's entry, and a cursor from the entry that was really committed there was accepted. And disks that a
restore had replaced ran on if they were recovered twice without the archive. A replica of the older release could also join a recovered cluster on
an empty disk, and lead before the entry was logged.

**Cause.** The older release must be able to read the entry, so it has no count of unproven entries, and no mark of a recovery.

**Fix.** Both now go in the low bits of the incarnation number, which the entry and the snapshot already hold. They are read only to check a cursor and
to find the lineage, so every release still reaches the same state. A checksum tells such a number from an older release's, which is a hash. And
`recover` writes the entry itself, so it does not matter who leads.

A replica that runs the older release still accepts such a cursor. Keeping that release off the disks was weighed and rejected. No entry that it can read
makes it refuse the cursor, and nobody knows when the last bank has resumed its feed, so it would have to be kept out for good. That would break the promise of
rollback just after a disaster, and a replica on an empty disk would get round it. The runbook says to put off a rollback instead.

**Test.** `a_migration_from_level_2_refuses_a_cursor_at_an_entry_that_may_not_have_been_committed`,
`a_salvage_at_level_2_refuses_a_cursor_at_an_entry_that_was_never_committed` (deleted in 5f67beb5),
`replaced_disks_at_level_2_stop_after_two_recoveries_without_the_archive` (deleted in 5f67beb5),
`rule_18_an_old_release_may_be_the_first_to_lead_after_a_recovery_that_gave_up_entries` (deleted in 5f67beb5)

**Cost.** A count above 31 is rounded up by at most a sixteenth, so a bank may reconcile a few more entries. Two such plans that keep the same number
of entries have 1 chance in 262,144 of sharing an incarnation. A restore by an older release has the same chance of seeming to have flags, and may then
refuse cursors from before it.

**Review.** Seeming flags could stop a healthy cluster: [A66](A66.md). A shared incarnation matters only if the two plans also keep different entries up to the very
same position, or disagree on whether the ledger is open. The replaced plan's disks would then pass for the new one's. That chance remains, and was not tested.
