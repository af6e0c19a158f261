# E48: a disk that had vouched in a copy of the cluster brought in the copy's payments

**Status:** fixed

**How it showed.** In the review of [E5](E5.md). A full disk vouched for a view of a copy that ran at other addresses, and then won the real cluster's cold start.

**Cause.** A replica noted its addresses ([A30](A30.md)) only once it had begun to copy a view's log. One that vouches need copy none of it.

**Fix.** It notes them before it stores anything in its overflow area.

**Test.** `a_disk_that_vouched_in_a_copy_of_the_cluster_does_not_win_a_cold_start`

**Cost.** None.

**Review.** Tried the copy's disk in a recovery, and in a cold start with its note rolled back or its superblock lost. The note's rollback needs [A95](A95.md)'s fix; with it, the copy never won.
