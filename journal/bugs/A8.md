# A8: `recover` drops a payment whose bytes are intact on all six disks

**Status:** fixed

**How it showed.** Every superblock was destroyed, and one bit of the last block's padding was flipped on each disk. The plan
dropped the block.

**Cause.** Only blocks that a superblock or an intact child named were spliced.

**Fix.** The hash in a damaged copy's own header is tried too. A spliced block that ends a batch is a candidate, and a disk with
such a copy holds it.

**Test.** `a_last_block_that_no_superblock_names_is_spliced_and_kept`

**Cost.** None.

**Review.** The change was read, and its script passes. Nothing was found.
