# A145: a voter with a full disk can keep every view from forming

**Status:** fixed

**How it showed.** In seed 713000010000499, with five replicas at 53f35f62, no view formed although all five were up and every entry was intact.
A scripted test shows the same with six: four are up, one has a full disk and is far behind, and the candidate has to fetch a block.

**Cause.** A candidate compares each voter's commit point with its own log, and remembered one match for each peer. A full disk, or an empty
replica ([A146](A146.md)), reports an earlier commit point than it gossips. The gossip's match replaced the report's, and the report then counted
as one that could not be compared, in every later attempt too.

**Fix.** The result for a report is remembered apart. A look-up that failed is tried again once another for that peer has succeeded.

**Test.** `a_full_disk_that_knows_of_commits_beyond_its_log_counts_in_a_slow_view_change`

**Cost.** None.

**Review.** Its test fails without it.
A view formed in each of 40 random runs that varied how far the full disk lagged, how long the fetch took, and whether it restarted.
