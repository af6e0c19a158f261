# A179: the simulator's start after a disaster does not count a disk that may hide a superblock

**Status:** open, untouched

**How it showed.** `mendlog simulate --disasters --clusters 1 --seed 725000040001167` failed with "replica 0 gave up a sound disk". The disk had the three faults of [A177](A177.md):

- At 4.706 s a power cut interrupted superblock 39. Its stamp landed, and the newest superblock on the disk remained 38.
- At 5.023 s block 257 of `superblock`, one of the slots for 39, was zeroed.
- Between 4.777 s and 5.023 s, blocks 79, 80 and 82 of the log were damaged. The committed log had 80 blocks, so these are at its end.

The replica was down or could not read its disk meanwhile, so it repaired nothing. At 5.301 s the disaster stopped every replica and started them again, and replica 0 counted as empty.

**Cause.** A mistake in the simulator's count. The replica followed rule 14: such bytes could also be those of a disk that has lost an acknowledged batch. Since A177 the nemesis calls
`count_a_hidden_superblock` before its own starts and before a check of liveness. But `destroy_disks`, in `crates/sim/src/random/disaster.rs`, starts the replicas directly, so the checker still expected a sound disk.

No payment was lost in this run. A replica that counts as empty keeps its blocks, and does not count in quorums until it has caught up. The risk to a real cluster is the wait that A177 describes.

**Fix.** None has been made. Each of these temporary changes, just before that start, made the seed pass to its end:

- calling `count_a_hidden_superblock` for every replica, which counted replica 0 as possibly empty and put nothing back;
- putting back the slot;
- putting back the three blocks of the log.

The first is the likely fix. It changes what the checker allows, so it needs an independent review. It was tried on this seed only, and the disaster's other starts were not examined.

**Test.** `known_bug_a179_a_start_after_a_disaster_keeps_count_of_a_hidden_superblock`. It pins the seed, so a change to the simulator's random choices can make it stop showing the bug.

**Cost.** None. Until it is fixed, other seeds of `simulate --disasters` can fail in the same way.
