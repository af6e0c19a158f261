# H14: an undo without an archive silently loses the undone cluster's payments

**Status:** open, untouched

**How it showed.** A ledger with no store was restored, and took 20 payments. A second restore from the old disks passed with `--yes` and listed nothing. Both clusters could then pay.
The steps are under fault 2 of [the third review](../results/2027-01-08-third-review-of-the-planner.md).

**Cause.** Without a store, a restore leaves no trace in its sources, and `Caution::NoArchive` is dropped when every disk is a witness.

**Proposed fix, not tried.** Need the token whenever no store was read, and count no witness under `--from-incarnation`.

**Test.** `known_bug_h14_an_undo_without_an_archive_needs_the_token`

It checks the token, and not that both clusters can pay.
