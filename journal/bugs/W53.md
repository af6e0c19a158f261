# W53: one replaced or lagging machine lets a clone's disk win a cold start

**Status:** fixed

**Found by** an independent test of the fixes for old and copied disks, by a model.

**How it showed.** In [A30](A30.md)'s history, with TLS, five committed payments of a clone came into the ledger. It took one machine with no watermark, or one disk that had lagged while a site was down.

**Cause.** The rule was off unless every voter had a watermark, and a disk was no witness if it was behind the furthest one. A disk that lagged is behind it without being old.

**Fix.** A disk is a witness unless its own machine's watermark shows it to be old. Only a machine that has none is judged by the furthest. Entries that any machine saw committed raise no doubt.

**Test.** `a_clones_disk_does_not_win_beside_a_replaced_machine_or_one_that_lagged`

**Cost.** None on right disks.
