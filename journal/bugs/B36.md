# B36: a rehearsal that is recovered without its superblocks becomes a real incarnation

**Status:** fixed

**How it showed.** A drill's disks lost their superblocks, and were recovered. The new incarnation lacked the rehearsal bit. Given the
real store and a key that can write, it would have been the newest incarnation there.

**Cause.** The bit was read only from a superblock.

**Fix.** Without one, it is read from the name of the disk's `recovery-N` file.

**Test.** `a_rehearsal_stays_one_if_it_is_recovered_without_its_superblocks` (deleted in 6033abcc)

**Cost.** Format: one more field in a survey's file.

**Review.** A salvage of a drill's disks without any superblock, and without the archive, is refused.
