# K19: a restore from the archive alone lacks what the stores lagged

**Status:** a limit

**Found by** the project's own list of limitations.

**How it showed.** If every disk is lost, so is each payment that had reached no store.

**Cause.** A payment is acknowledged once four disks have it.

**Fix.** None is possible unless a store is in every commit's path. A bound on the lag would only limit the loss, and would make a running cluster wait for a store. The plan says that payments may be lost, and the ledger stays closed.

**Test.** `a_restore_from_the_archive_alone_lacks_what_the_stores_lagged_and_says_that_it_may`. [The fault model's page](../fault-model.md) has the two histories.

**Cost.** None.
