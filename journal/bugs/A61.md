# A61: a restore to a point vouches for entries that an earlier recovery could not

**Status:** fixed

**How it showed.** Found in review of [A11](A11.md), on real processes. A recovery without a proof kept a deposed primary's entries, and refused cursors among them. The
ledger was then restored to one of those positions, and accepted a cursor from the entry that had really been committed there. The same went for a salvage.

**Cause.** The restore cut off the `Restored` entry that held the doubt, and took the kept entries for committed because they were in the archive.

**Fix.** A restore that cuts the log finds the next `Restored` entry after the cut, by bisecting on the blocks' generations, and its own entry vouches for no more than
that one did. If that entry's block is lost from every source, the doubt is read from the stored plan, or from the incarnation number, whose checksum shows
the entry's position. The number also has the count of doubted entries, so every position from which the doubt would reach the kept log is tried. The first that fits
is taken, which can only doubt more. A recovery with a proof clears a bit of its number, so that no position fits it.

At first only 4,096 positions were tried, and a count that had been rounded up beyond the log's length was taken for no doubt at all.

**Test.** `a_restore_to_an_entry_that_may_never_have_been_committed_still_refuses_cursors_there`,
`a_restore_keeps_a_doubt_even_if_the_entry_that_recorded_it_is_lost`,
`a_restore_keeps_a_doubt_whose_entry_was_lost_with_thousands_before_it`,
`a_lost_entrys_doubt_is_found_however_far_off_the_entry_was`

**Cost.** A restore to a point before a recovery or another restore reads up to about thirty more parts for each of those. If the whole log of a recovery by an older
release is lost, about one number in eight seems to hold a doubt, and the restore then refuses good cursors.

**Review.** The doubt was lost with the entry's block, which is now mended. A second recovery lost it too: [A115](A115.md).
A second review checked the search's bounds against the rounding of the count, and found nothing.
A third ran 84 mixtures of cuts, lost entries, second recoveries and second restores. Each refused the cursor.
