# D15: one broken link made a replica point to `recover`

**Status:** fixed

**How it showed.** Found in review of E14, in the simulator. A backup that heard everyone but the primary said that the replicas had not
been able to form a view, and pointed to `mendlog recover`, while the other five served.

**Cause.** The text went by this replica's own view alone.

**Fix.** If its peers' gossip shows a majority following a primary that it does not hear, the replica says that instead.

**Test.** `a_backup_that_hears_all_but_the_primary_does_not_advise_recovery`

**Cost.** None.
