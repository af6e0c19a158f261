# W223: two power cuts and a damaged slot make a disk count as empty

**Status:** open

**Found by** the simulator, with seed 1000000004013466 and three replicas. It has not been tried on real processes.

**How it shows.** The run fails with "replica 2 gave up a sound disk". A power cut tears an append, and takes two new log files with it. Block 257 of `superblock` is then damaged.
The next start rewrites that pair first, and a second power cut destroys both its slots. The replica then counts as empty until it has caught up, although it has lost nothing.

**Cause.** This is read from the trace and the code. No end mark follows the torn append, so each superblock should reach the spare pair first. But `Writer::write` starts with a pair that has
a bad slot, so that a power cut cannot damage a second pair. The start then finds the next version's pair destroyed, and no mark. Rule 14 counts such a disk as empty.

**Considered, and not tried.** Writing the spare pair first would put two pairs at risk. Or a start could take an intact spare of an unmarked superblock as proof that no later one was finished.
But that is wrong if the spare's writes were lost, or if a release without marks wrote the disk, and a mistake there forgets an acknowledged batch. The bug costs only a wait.

**Test.** `known_bug_w223_a_disk_counts_after_a_torn_append_and_a_power_cut_in_a_slots_repair`. It scripts the faults on one disk, since the seed no longer reaches them. The test beside it is its control.
