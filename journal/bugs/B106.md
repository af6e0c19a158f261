# B106: a restore to a point does not compare the disks if the archive has lost one block

**Status:** fixed

**How it showed.** Found in review of [B104](B104.md). The store held a copy's log, and the salvaged disk the real one. The target was at a checkpoint, and the store had lost
the block before it. The plan kept the copy's entries. Its only warning was of unread history, which `--allow-unread-history` accepts.

**Cause.** The plan looked for a later block to compare only if the disks lacked the last one that it kept. If the archive lacked it, the logs counted as agreeing.

**Fix.** It does so if either lacks the block, and warns if it finds none.

**Test.** `a_restore_to_a_checkpoint_compares_the_disks_although_its_last_block_is_lost`

**Cost.** A store with the real log draws the warning too, if it has lost that block and has no later one in common with the disks.

**Review.** Its code and test were read. Nothing was found beyond the cost above.
