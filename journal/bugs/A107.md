# A107: a replica that stayed up does not report the commit point that it has recorded

**Status:** fixed

**How it showed.** In the review of [A53](A53.md). Four replicas recorded a first payment, and three crashed before the fourth heard that it had taken effect. That one formed a view with two
that had been down and one on a copy's disk, and the copy's payment replaced the real one.

**Cause.** A report gave the commit point in memory, which the superblock's can now be ahead of.

**Fix.** A report gives the further of the two, and a candidate checks its own against the log that it has fetched.

**Test.** `rule_17_a_running_backup_reports_the_commit_point_that_it_has_recorded`

**Cost.** None.

**Review.** Its test fails without it.
It held in 150 random runs that lost records, restarted replicas, and then mounted a copy's disk, at times beside a backup that stayed up.
