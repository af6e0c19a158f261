# A182: a copy's disk that has lost its superblock is overwritten

**Status:** fixed

**Since [one rule chooses the log](../log-choice.md).** No fork has to be found. The replica copies each intact block that it replaces or deletes to an `aside-…` file first
([the design](../../docs/design/start-up.md#forked-logs)). `rule_17_a_disk_that_has_lost_its_superblock_sets_aside_each_block_that_it_replaces`.
The rest of this page is from before that.

**How it showed.** In the review of [A180](A180.md). A disk from a copy of the cluster that has committed other entries loses every copy of its superblock, and is started
beside the real replicas. It is rebuilt as an empty disk would be, although [the guarantees](../../docs/guarantees.md#wary) say that its log is not overwritten.
It counts only once it has the real log, and none of its entries comes in. With the roles swapped, a real disk that is started in a staging cluster loses its log.
The real cluster already counts that disk as empty, but would have needed its blocks if they were the last intact copy of an entry.

**Cause.** A fork is found by comparing commit points, and the disk's was in its superblock.

**Fix.** None. For entries after the disk's last checkpoint, with the same addresses and CA, none is possible. Let a primary write X in its own view, let the others go on in a later view
without X, and let that primary lose its superblock. The guarantees require it to repair itself. Its disk is the same if X was committed in a copy.

A checkpoint does show what was committed. So the replica could ask its peers for their hash at its newest checkpoint, and follow no view until one agrees. That needs a new exchange, and would make
a sound replica's repair wait for the archive if its peers have pruned that far. It was not tried. Nor was refusing a disk whose noted addresses the peers deny, which would stop one that has only missed two changes.

**Test.** `known_bug_a182_a_forked_disk_that_has_lost_its_superblock_is_not_overwritten` (deleted in 82006f45).
`rule_17_a_forked_disk_that_has_lost_its_superblock_brings_in_nothing` shows that the cluster which it joins comes to no harm.

**Cost.** None.
