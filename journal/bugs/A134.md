# A134: two flipped bits in an overflow area made `recover` write at an offset of petabytes

**Status:** fixed

**How it showed.** In the review of [A131](A131.md), in the simulator. A block of the area had a high bit of its index flipped, and one more bit. `recover` put its
copy at block 2^40 of the backup file, which is beyond the largest file on ext4.

**Cause.** A dropped block's place in the backup follows from its index. For a damaged block of the area, that index comes from its own header.

**Fix.** A damaged block more than 8,192 blocks past the last intact one is copied to the end of the backup instead.

**Test.** `a_recovery_copies_an_overflowed_block_with_a_huge_index_into_a_small_file`

**Cost.** None.

**Review.** An inverted byte in the low or the high end of the index, in the first or the last block, broke no recovery that had a superblock. Without one, it found [E106](E106.md).
