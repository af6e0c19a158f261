# E5: reads stopped with two full disks and a dead primary, or when three restarted on full disks

**Status:** fixed

**How it showed.** Two disks were just under the reserve and fell behind. When the primary died, five replicas were up and no read was answered. The
same followed when three replicas restarted with no room at all.

**Cause.** A new view grants no read until four replicas have flushed its starting log. A full replica that is far behind has no room to catch up. The
ballast was an unlinked file, so a restart lost it. And a replica whose log write was refused could never report in a view change.

**Fix.** From level 3, a replica that has no room for a view *vouches* for it. It flushes the uncommitted end of the starting log to a file that was
allocated in advance, records that log's head in its superblock, acks it, and reports it in later view changes. Each entry still has four flushed copies when it
commits. At every level, the ballast has a name, and a refused write does not hold up a report. The simulator's check of reads on full disks has lost its exception.

Reads on three acks would show entries that one old disk could undo. Vouching without the blocks would let a retry be acknowledged on three copies or
fewer. Below level 3 nothing can be recorded, since the older release would ignore it and report the shorter log. There, a full replica that is far behind still stops reads.

**Test.** `reads_go_on_when_two_full_disks_have_fallen_behind_and_the_primary_dies`,
`reads_go_on_when_three_disks_fill_completely_and_the_primary_restarts`, `what_was_read_on_the_word_of_full_disks_survives_an_old_disk`,
`reads_go_on_however_many_disks_have_no_room_for_a_write_and_whoever_restarts`

**Cost.** Format: the files `overflow` (32 MiB) and `ballast`, and from level 3 a field in the superblock. Availability: a view change waits for a log that
was vouched for, as for one that was installed. `recover` and `restore --salvage` do not count a disk that is still vouching as a witness.

**Review.** The rules held on reading, and so did damaged and missing files, a wrong directory and a roll-back to 2245b39e. But much of the code did not know of the new copies:
see [E46](E46.md), [E47](E47.md) and [E48](E48.md). Random runs now damage the overflow areas.
A second review ran 1,500 random histories of full disks, restarts and raises, 400 of them with power cuts, lost writes and an old disk too, and real replicas with no free byte.
Those held, but scripted cases found [A130](A130.md), [E75](E75.md), [E76](E76.md) and [E77](E77.md). It also tried vouching at level 2, with real processes: 5,000 payments were acknowledged on one log and three
overflow areas, and after a rollback to 2245b39e four replicas served without them. The same steps lost nothing without the rollback.
