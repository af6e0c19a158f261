# A177: the simulator expected service from a disk that three faults had made empty

**Status:** fixed

**How it showed.** Seed 724000000002879, with six replicas, failed with "none of {0, 2, 3, 5} would answer". Replica 5 had lost its log file, a power cut had let only the stamp of its next
superblock land, and one of that superblock's slots then became unreadable. It waited for its peers, and three were too few.

**Cause.** A mistake in the simulator, which took one bad slot for harmless. The replica was right: a finished superblock with one lost write, the same bad slot and the same lost log leave the
same bytes, and then a batch was acknowledged. That is the cost of [A16](A16.md) and [A22](A22.md). Such a disk is empty, and empty disks do not count toward the four that serve.

**Fix.** Before a start and before a check of liveness, the nemesis counts a disk as possibly empty if its log is damaged and a bad slot may hide a newer superblock. If that would be
one empty disk too many, it puts the slot back, as it does for a destroyed write. The checks themselves are unchanged.

**Test.** `a_newer_stamp_a_bad_slot_and_a_lost_log_make_a_disk_empty_only_together`, `the_nemesis_keeps_count_of_a_disk_whose_bad_slot_may_hide_a_superblock`

**Cost.** None. Only the simulator changed. It allows for any damage to such a disk's log, although only damage to its end matters.
