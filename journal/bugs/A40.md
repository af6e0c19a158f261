# A40: below level 3, the `Restored` entry says too little

**Status:** open, untouched

**How it showed.** It is what [A11](A11.md), [B13](B13.md) and [B31](B31.md) leave on a ledger whose level has not been raised. A recovery or a
salvage with no proof keeps a deposed primary's entry, and a cursor from the entry that was really committed there is accepted. And disks that a
restore has replaced run on if they are recovered twice without the archive.

**Cause.** The older release must be able to read the entry, so it has no count of unproven entries, and no mark of a recovery.

**Fix.** Level 3 has both. Below it, a recovery's count could be read from its incarnation when a cursor is checked. A replica of the older
release would still accept the cursor. Such a replica can also still join a recovered cluster on an empty disk, and if it leads before the entry is
committed, the entry comes too late to refuse any cursor. That case has no test.

**Test.** `known_bug_a40_a_recovery_at_level_2_refuses_a_cursor_at_an_entry_that_was_never_committed`,
`known_bug_a40_a_salvage_at_level_2_refuses_a_cursor_at_an_entry_that_was_never_committed`,
`known_bug_a40_replaced_disks_at_level_2_stop_after_two_recoveries_without_the_archive`

**Cost.** None.
