# K46: a starting replica knows no logged denial

**Status:** open

**Found by** a review of the known limits, by a model.

**How it shows.** A bank is denied while a replica is down. That replica starts alone, and shows the bank its status.

**Cause.** A replica admits callers before it has caught up with the log's denials.

**A fix, not yet tried.** Admit no bank until the denials are known to be current. The operator still needs the status of a start that waits.

**Test.** `known_bug_k46_a_replica_that_missed_a_denial_shows_that_bank_no_status`. It does not cover the peer port, or the lines that an unusable deny list drops.
