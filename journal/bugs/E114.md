# E114: three replicas stayed stopped after a lost entry's bytes were put back

**Status:** fixed

**How it showed.** Seed 723000020000209, with three replicas, after the fix of [E110](E110.md). One disk had lost its superblock and its last blocks, of which the last was on no other disk.
That block's entry was put back, without its header. The cluster went on waiting for it.

**Cause.** The empty replica reported the block by a wrong hash, since the parent was zeroed on its own disk. Its peers had the parent, but only `recover` asked them.

**Fix.** When an empty replica is a candidate, it seals its garbled blocks after each sound voter's log, if that log's view wrote them. The next view change has the right hash.

**Test.** `an_empty_replica_learns_from_its_peers_what_its_block_without_a_header_follows`

**Cost.** None. E110's wait remains if the blocks between a voter's log and the last one are not all garbled with their entries intact, and the replica cannot work out the hash alone.

**Review.** Read, and its tests were run. Two older tests now expect service where they expected a wait. Both still require the payment, and the exact cases that wait.
