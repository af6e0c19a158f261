# A115: a second recovery vouches for entries that the first could not

**Status:** fixed

**How it showed.** In the review of [A61](A61.md). A recovery without a proof kept a deposed primary's two batches. A second recovery had only a disk that held the
first of them, and had lost its `recovery-N`. The ledger then accepted a cursor at that batch, where another had been committed.

**Cause.** The first plan marks all that it keeps as committed. The second looked for the first one's doubt only if its entry would have come directly after the kept log.

**Fix.** If the kept log ends before the first recovery's generation, the second searches for the entry's position as a restore does.

**Test.** `a_second_recovery_keeps_the_doubt_of_a_first_whose_entry_its_disks_never_got`

**Cost.** If nothing has been logged since a recovery by an older release, about one number in eight seems to hold a doubt, as in [A61](A61.md).

**Review.** Read, and its planted bug is caught. Nothing found.
