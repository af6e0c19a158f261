# A61: a restore to a point vouches for entries that an earlier recovery could not

**Status:** fixed

**How it showed.** Found in review of [A11](A11.md), on real processes. A recovery without a proof kept a deposed primary's entries, and refused cursors among them. The
ledger was then restored to one of those positions, and accepted a cursor from the entry that had really been committed there. The same went for a salvage.

**Cause.** The restore cut off the `Restored` entry that held the doubt, and took the kept entries for committed because they were in the archive.

**Fix.** A restore that cuts the log finds the next `Restored` entry after the cut, by bisecting on the blocks' generations, and its own entry vouches for no more than
that one did. If that entry's block is lost from every source too, nothing is left to show the doubt.

**Test.** `a_restore_to_an_entry_that_may_never_have_been_committed_still_refuses_cursors_there`

**Cost.** A restore to a point before a recovery or another restore reads up to about thirty more parts for each of those.
