# B96: a restore from two stores trusts the first one's geometry

**Status:** fixed

**How it showed.** Found in review of [B85](B85.md). A store that lags can fit the wrong geometry, so `archive identify` accepts that if it is given that store alone. A restore from both stores
then read the other with the same geometry, although its identity was intact. On real processes it kept 20,006 entries of a ledger of over 70,000, with no warning.

**Cause.** Only the ledger IDs of the two identities were compared.

**Fix.** A restore or a check of both refuses, and says which object to delete.

**Test.** `a_restore_does_not_choose_between_two_stores_geometries`

**Cost.** None.

**Review.** Read, and its test run. Nothing was found.
