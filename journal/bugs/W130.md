# W130: three disks of a copy outvote the real successors

**Status:** fixed

**Found by** an independent test of a fix on real processes, by a model.

**How it showed.** After two replacements, a cold start had three disks of a copy and one voter that had missed the changes. They served the copy's ledger, and the two successors exited.

**Cause.** The fix of [K57](K57.md) had the copy's disks find the successors forked, and ignore their roster. Under standbys' places they were no witnesses either. The guess that the lagging voter would stay out was wrong.

**Fix.** A forked member that disputes its place is still heeded. A copy's disk is removed only by stopping itself, which takes a majority of its own roster.

**Test.** `three_disks_of_a_copy_and_a_lagging_voter_do_not_outvote_the_real_successors`

**Cost.** A copy's standby holds up a cold start until four voters that also have seats in the copy are up.
