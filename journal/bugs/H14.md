# H14: an undo without an archive silently loses the undone cluster's payments

**Status:** fixed

**How it showed.** A ledger with no store was restored, and took 20 payments. A second restore from the old disks passed with `--yes` and listed nothing. Both clusters could then pay.
The steps are under fault 2 of [the third review](../results/2027-01-08-third-review-of-the-planner.md).

**Cause.** Without a store, a restore leaves no trace in its sources, and `Caution::NoArchive` is dropped when every disk is a witness.

**Fix.** A plan that reads no store always needs its token, and lists that an earlier restore would not show. `--from-incarnation` allows no witness. The payments themselves still cannot be named, since no source has them. See [the census](../census.md).

**Test.** `an_undo_without_an_archive_needs_the_token`
