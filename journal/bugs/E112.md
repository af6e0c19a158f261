# E112: the offline tools ignored an intact overflow area on a disk with no superblock and no log

**Status:** fixed

**How it showed.** In the review of [E110](E110.md), and it takes as many faulty disks. `recover` dropped a batch that was intact in the area. Running replicas kept it.

**Cause.** Such a survey took the ledger's ID from the log alone, and then skipped the area's blocks as another ledger's.

**Fix.** If the log shows no ledger, the area does.

**Test.** `a_batch_is_kept_if_its_disk_has_nothing_left_but_the_overflow_area`

**Cost.** A plan refuses a directory that was emptied of everything but another ledger's `overflow` file. Remove that file too.

**Review.** Read only. A disk whose superblock names a founding, or whose log has an intact block, is surveyed as before.
