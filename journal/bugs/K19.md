# K19: a restore from the archive alone lacks what the stores lagged

**Status:** open

**Found by** the project's own list of limitations.

**How it showed.** If every disk is lost, so is each payment that had reached no store.

**Cause.** A payment is acknowledged once four disks have it.

**Fix.** None is possible unless a store is in every commit's path. A bound on the lag would only limit the loss, and would make a running cluster wait for a store. The plan says that payments may be lost, and the ledger stays closed.

**Test.** `known_bug_k19_a_restore_from_the_archive_alone_has_every_acknowledged_payment`.

**Cost.** None.
