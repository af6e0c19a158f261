# A61: a restore to a point vouches for entries that an earlier recovery could not

**Status:** open, partly fixed

**How it showed.** Found in review of [A11](A11.md), on real processes. A recovery without a proof kept a deposed primary's entries, and refused cursors among them. The
ledger was then restored to one of those positions, and accepted a cursor from the entry that had really been committed there. The same went for a salvage.

**Cause.** The restore cut off the `Restored` entry that held the doubt, and took the kept entries for committed because they were in the archive.

**Fix.** A restore that cuts the log finds the next `Restored` entry after the cut, by bisecting on the blocks' generations, and its own entry vouches for no more than
that one did. If that entry's block is lost from every source, the doubt is read from the stored plan, or from the incarnation number, whose checksum shows
the entry's position. If no later block survives, only 4,096 positions are tried, since each has a small chance of making the ledger refuse good cursors. So a
recovery's doubt is still lost if more entries than that were lost just before its entry. What to try: record the position in the store, beside the origin.

**Test.** `a_restore_to_an_entry_that_may_never_have_been_committed_still_refuses_cursors_there`,
`a_restore_keeps_a_doubt_even_if_the_entry_that_recorded_it_is_lost`,
`known_bug_a61_a_restore_keeps_a_doubt_whose_entry_was_lost_with_thousands_before_it`

**Cost.** A restore to a point before a recovery or another restore reads up to about thirty more parts for each of those.

**Review.** The doubt was lost with the entry's block, which is now mended but for that case.
A second review read that change, saw its planted bug caught, and found nothing.
