# A131: one flipped bit in a header still hid a block of an overflow area

**Status:** fixed

**How it showed.** In the review of [A130](A130.md), with the bit in the block's hash, parent, ledger or index. With three replicas, an old disk and a lost superblock, running
replicas lost the payments with no error. `recover` and `restore --salvage` left them out too.

**Cause.** A block of the area was rebuilt from the very fields that were damaged. In the log, its place and its neighbours supply them.

**Fix.** If that fails, each single bit of the header is tried against the block's hash.

**Test.** `a_flipped_bit_in_a_header_does_not_hide_an_overflow_area_from_a_view_change`, `a_flipped_bit_in_a_header_does_not_hide_an_overflow_area_from_the_offline_tools`

**Cost.** 512 hashes for each damaged block of the area, whenever it is read.

**Review.** 26 faults in a middle and in the last block, with and without the superblock. Every single flip in a header was mended. It found [A134](A134.md),
[A135](A135.md) and [A136](A136.md). With the superblock intact, running replicas waited or kept the batch, and never dropped it.
