# A98: a crash while the directory's mark changes lets stray sectors claim the directory

**Status:** fixed

**How it showed.** In seed 510256 a replica's superblock was destroyed, and three slots held a peer's. It started as empty, lost power, and then refused its directory as that peer's.

**Cause.** An empty replica draws a new directory ID. It removed the old mark ([A12](A12.md)) before it wrote the new one, so the crash left none.

**Fix.** The new mark is flushed first. Only a disk with no room for it has the old one removed first, and is then judged by its slots if it crashes, as A12 describes.

**Test.** `three_stray_slots_and_a_power_cut_do_not_make_a_replica_refuse_its_own_directory`

**Cost.** None.

**Review.** Ran 500 random starts with zeroed, unreadable and stray slots and stamps on one or two disks, some full or slow, and up to three power cuts among the first writes. Every replica rejoined.
