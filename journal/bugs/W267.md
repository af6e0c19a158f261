# W267: the simulator rejects the commit point of a replica with a full disk

**Status:** open

**Found by** a run of fresh seeds, by a model.

**How it showed.** In seed 1000000007002139 of six replicas, a replica started with position 21 as committed, which no record on its disk names. The simulator calls that a break of *Durable*.

**Cause.** Probably the check. The disk was full, its log ended at 21, and its superblock vouched for a commit at 25. The check wants a record of exactly the commit point. It was not shown that the replica can know that its log leads to the commit that it vouched for.

**Fix.** None. The check was left as it is, until that has been shown.

**Test.** `known_bug_w267_a_replica_with_a_full_disk_starts_with_a_commit_that_it_has_recorded`
