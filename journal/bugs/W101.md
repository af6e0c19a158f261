# W101: a cluster that is restored onto a copy of its store waits for the original

**Status:** fixed

**Found by** the reproductions of H2, which no longer got through their set-up.

**How it showed.** `restore --salvage` was given a copy of the store at a new URL. The new cluster, started with that URL, waited for a waiver of the old one. 0.4.0 served.

**Cause.** A plan also reads the stores that a salvaged disk names, so that it can tell the old cluster to stop. It recorded all that it read as the new cluster's.

**Fix.** A restore records only the stores of its `--archive`, if one of them has the epoch marker of its base and is not known to be incomplete. Leaving out only a store with the same ID was rejected: a second old store would still have been awaited. Otherwise the others may have the only copy of some history, and stay recorded. Since [W181](W181.md) the restore copies that history, and needs no marker.

**Test.** `a_cluster_that_is_restored_onto_a_copy_of_its_store_does_not_wait_for_the_original`

**Cost.** One more listing in each store when a plan is made.
