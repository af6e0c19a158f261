# E62: a replica that waits for its peers reports a full disk

**Status:** fixed

**How it showed.** On standby, `mendlog_free_bytes` was 0, which fires the page `MendlogDiskNearlyFull`.

**Cause.** Free space was measured only once the replica had left standby.

**Fix.** It is measured on standby too.

**Test.** `a_replica_that_waits_for_its_peers_reports_its_free_space`

**Cost.** None.

**Review.** Real replicas on a blank disk and on a sound one reported their free space while they waited for their peers.
