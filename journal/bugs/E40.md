# E40: a read of the log that is refused slowly outlasts its deadline

**Status:** fixed

**How it showed.** While old reads timed out, `mendlog log --deadline 6s` was still waiting after 90 s. This was noted with E2.

**Cause.** Each client probes the replica's health during a quiet feed, and each good answer restarted the deadline, although
the feed itself kept being refused.

**Fix.** A feed that does not follow the log gives up one deadline after its first failure. A feed that follows still waits for as
long as a replica is healthy. The Python and Java clients do the same.

**Test.** `a_read_of_the_log_that_a_healthy_replica_keeps_refusing_slowly_ends_at_its_deadline`, in each of the three clients

**Cost.** None.

**Review.** The Python and Java clients had the same bug. Each now has the fix, and a test that failed without it.
