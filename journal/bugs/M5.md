# M5: after the last store is dropped, a transfer is paid twice

**Status:** fixed

**Found by** an independent test of the backup and disaster tools, by a model.

**How it showed.** With its only store dropped, the ledger went on moving its ID window, and deleted the only index of those IDs.

**Cause.** The drop looked only at the voters' prune floors, and the window moved by the count of archived epochs, which a drop leaves as it is.

**Fix.** The last store stays in use once any epoch is archived. No epoch is marked as archived while every store is dropped or being dropped. From level 4 the window moves only while a store is in use, which also covers a restored cluster that runs without its archive.

**Test.** `the_last_store_stays_once_an_epoch_is_archived_though_no_voter_has_pruned` and `a_ledger_that_runs_without_its_archive_forgets_no_more_ids`.

**Cost.** A ledger that has archived an epoch can replace its stores, but can never go back to having none.
