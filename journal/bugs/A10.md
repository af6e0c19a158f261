# A10: a second recovery overwrites a disk of the first

**Status:** fixed

**How it showed.** Two recoveries were made from different disks. A disk of the first lost its superblock, joined the second, and
was overwritten.

**Cause.** Only the number of recoveries was compared, and both had the same.

**Fix.** A disk without a superblock does not join if it has the file of another recovery of the same generation and not this
one's, or blocks of a later generation.

**Test.** `a_disk_of_one_recovery_that_has_lost_its_superblock_does_not_join_another`

**Cost.** None.

**Review.** The change was read, and its script passes. Nothing was found.
