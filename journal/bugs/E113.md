# E113: an unproven recovery joined a dropped block to a log that it never followed

**Status:** fixed

**How it showed.** In the review of [E110](E110.md), whose fix caused it. A view of five replicas wrote two blocks that nobody acknowledged. A cold start committed an older block
in the place of the first, and the second stayed on one disk as debris. That disk lost its superblock and a byte of that block's hash, and two others were wiped.
`recover` put the second block after the commit point, and so kept a log that no primary had written. Had the two blocks been one batch, it could have run half of a chain.

**Cause.** A plan took the commit point for a block's parent if no rival had that place. But a replica overwrites the rival when it joins the later view.

**Fix.** The commit point is taken only if the block's own view wrote it, or no disk shows a later view than the block's. It was then committed by that view's time, so that view's log has it.

**Test.** `a_recovery_does_not_join_a_dropped_views_block_to_a_log_that_it_never_followed`

**Cost.** If a disk shows a later view, a view's first block needs its hash or its parent's to survive somewhere. Otherwise it is dropped and backed up, and nothing is proven if it outranks the kept log.

**Review.** Read, and its test was run. Nothing was found.
