# A9: `recover` does not report a lost entry if a deposed primary has a stale block there

**Status:** fixed

**How it showed.** A committed block was destroyed on three disks, and the fourth had an abandoned block at that index. The report
had no MISSING.

**Cause.** A block whose hash could not be checked was counted as a copy.

**Fix.** A survey now gives the hash of each committed block that its disk lacks, from the block's child. A block beyond its own
disk's commit point counts only if a chain of hashes leads to it. A block within it does not count if its child names another
parent.

**Test.** `a_deposed_primarys_stale_block_does_not_hide_that_the_committed_one_is_missing`

**Cost.** Survey files from older releases must be made again.

**Review.** The change was read, and its script passes. Nothing was found.
