# A44: one flipped bit hides a payment on a disk that has lost its superblock

**Status:** fixed

**How it showed.** As in [A31](A31.md), one of three replicas is old and the other holder of a payment has lost its superblock. A bit
is also flipped in that block's header or padding. The payment's own bytes were intact, but it was lost with no error.

**Cause.** The search for what is left of the log took only intact blocks.

**Fix.** It goes on over blocks that can be rebuilt from their own bytes, as the search for a lost head does. It also tries each single
bit of the block's own hash.

**Test.** `a_holder_that_has_lost_its_superblock_keeps_a_payment_whose_block_is_damaged_elsewhere`

**Cost.** None.

**Review.** Read only. A mended block must match its own hash and its parent's. Nothing was found.
A second review flipped a bit in each field of every block of the batch, with three and five replicas. The log held. The overflow area did not: [A131](A131.md).
