# A177: four replicas wait if three faults on one disk may hide a superblock

**Status:** open, proved impossible

**How it showed.** Seed 724000000002879, with six replicas, failed with "none of {0, 2, 3, 5} would answer". Replica 5 had lost its log file, a power cut had let only the stamp of its next
superblock land, and one of that superblock's slots then became unreadable. It waited for its peers, and three were too few. Between them the four held every entry.

**Cause.** The fix of [A16](A16.md), as far as [A22](A22.md) left its cost. The replica counts as empty, although its newest superblock is intact. 2245b39e took the other slot for proof that there was
no newer one, and so would have counted this disk among the four that serve.

**Fix.** None is possible. A finished superblock with one lost write, the same bad slot and the same lost log leave the same bytes. Then a batch was acknowledged, perhaps with the two
replicas that are down and one that has an old disk, and a view would drop it. Starting a fifth replica ends the wait.

Random runs now avoid the stall. Before a start and before a check of liveness, the nemesis counts a disk as possibly empty if its log is damaged and a bad slot may hide a newer superblock.
If that would be one empty disk too many, it puts the slot back. The checks themselves are unchanged, but the seed passes only because of this.

**Test.** `known_bug_a177_four_serve_beside_a_newer_stamp_a_bad_slot_and_a_lost_log`. Its bounds: `four_serve_beside_any_two_of_a_newer_stamp_a_bad_slot_and_a_lost_log`,
`a_fifth_replica_ends_the_wait_for_a_disk_whose_bad_slot_may_hide_a_superblock`, `a_newer_stamp_a_bad_slot_and_a_lost_log_make_a_disk_empty_only_together`,
`the_nemesis_keeps_count_of_a_disk_whose_bad_slot_may_hide_a_superblock`

**Cost.** None. Only the simulator changed. It allows for any damage to such a disk's log, although only damage to its end matters.

**Review.** This was first filed as a mistake in the simulator. But the disk was not empty by the rules of 2245b39e, so the promise that any four serve covered it.
