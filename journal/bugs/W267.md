# W267: the simulator rejects the commit point of a replica with a full disk

**Status:** fixed

**Found by** a run of fresh seeds, by a model.

**How it showed.** In seed 1000000007002139 of six replicas, a replica started with position 21 as committed, which no record on its disk names. The simulator calls that a break of *Durable*.

**Cause.** The check. A superblock that vouches for a view has two commit points: that of its own log, and that of the vouched log. The check saw only the greater.
Decoding the seed's superblocks showed 21 as the first and 25 as the second, so the replica started with exactly what it had recorded.
It knew that 21 was committed because it had accepted the batch that ends at 25, whose parent is 21, and had only failed to write it.

**Fix.** The check compares with the commit point of the disk's own log, which is the one that a start uses. It still wants an exact match and a majority of acks. The seed passes with that field added.

**Test.** `a_full_disk_that_has_vouched_restarts_with_the_part_of_the_commit_that_it_holds`

**Cost.** None. Only the simulator's check changed.
