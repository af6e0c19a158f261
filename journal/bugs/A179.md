# A179: the simulator's start after a disaster does not count a disk that may hide a superblock

**Status:** fixed

**How it showed.** `mendlog simulate --disasters --clusters 1 --seed 725000040001167` failed with "replica 0 gave up a sound disk". The disk had the three faults of [A177](A177.md):

- At 4.706 s a power cut interrupted superblock 39. Its stamp landed, and the newest superblock on the disk remained 38.
- At 5.023 s block 257 of `superblock`, one of the slots for 39, was zeroed.
- Between 4.777 s and 5.023 s, blocks 79, 80 and 82 of the log were damaged. The committed log had 80 blocks, so these are at its end.

The replica was down or could not read its disk meanwhile, so it repaired nothing. At 5.301 s the disaster stopped every replica and started them again, and replica 0 counted as empty.

**Cause.** A mistake in the simulator's count. The replica followed rule 14: such bytes could also be those of a disk that has lost an acknowledged batch. Since A177 the nemesis calls
`count_a_hidden_superblock` before its own starts and before a check of liveness. But `destroy_disks`, in `crates/sim/src/random/disaster.rs`, started the replicas directly, so the checker still expected a sound disk.

No payment was lost in this run. A replica that counts as empty keeps its blocks, and does not count in quorums until it has caught up. The risk to a real cluster is the wait that A177 describes.

**Fix.** A disaster now starts its replicas through `start_after_disaster`, which makes the same count as the nemesis does. That covers the start before the recovery, and the start of the disks that it left out.
Putting back the slot, or the three blocks, had also made the seed pass, but either would have removed a fault.

**Test.** `a_start_after_a_disaster_keeps_count_of_a_hidden_superblock`. It replaces a test that pinned the seed, which stopped showing the bug when the timing of runs changed.

**Cost.** None. Only the simulator changed.
