# W161: a restart of a replica that lagged lets a clone's disk win

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** A start of four waited, rightly, beside a clone's disk. One of the four had been down for the last payments. When it was restarted the wait ended, and the clone's payment came in.

**Cause.** [T17](T17.md)'s fix had a waiting replica claim another machine's watermark as its own. Its disk then seemed to be behind its own machine, so it was taken for old, and no longer counted against the clone. That fix saw the danger, and only put the claim off until a restart.

**Fix.** A claim has two fields: the machine's own watermark, and one that it passes on. Only the first can show that a disk is old. So a replica passes a watermark on at once, and the delay and three fields of state are gone.

**Test.** `a_restart_of_a_replica_that_lagged_lets_no_clones_disk_win`

**Cost.** A longer `Watermark` message in wire version 13. It is not sent while a view is steady.
