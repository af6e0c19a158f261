# A149: a rebuilt replica counts before it has heard of the old addresses

**Status:** open, untouched

**How it showed.** It is what [A147](A147.md)'s fix leaves. With three replicas and the answer to the rebuilt one lost, no view forms after the primary restarts beside an empty disk.

**Cause.** The rebuilt replica denies addresses that it was never told of, so the primary's disk looks like a copy's.

**Fix.** None was tried. A rebuilt replica could deny nothing until it has heard from the primary.

**Test.** `known_bug_a149_a_rebuilt_replica_that_was_not_yet_told_the_old_addresses_holds_up_no_start`

**Cost.** None.
