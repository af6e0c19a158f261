# W11: `open` takes a filled mount point for the store

**Status:** fixed

**Found by** an independent test of the checks of stores and of plans, by a model.

**How it showed.** After a restore, `open` listed a payment in one store. That store was unmounted, and all replicas saw one empty directory. Twelve seconds later `open` succeeded without asking.

**Cause.** The cluster filled the directory as a new store, which took over the record, and the check expected whatever ID a majority used.

**Fix.** The check expects the ID that the log records under that name, and no other store takes over a record while the ledger is closed.

This report was overlooked for some hours, because nothing compared the testers' reports with the journal.

**Test.** `open_lists_an_unmounted_store_as_not_read_although_its_mount_point_has_been_filled`

**Cost.** A store that really is emptied before `open` must be confirmed as not read.
