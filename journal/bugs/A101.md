# A101: an overflow area from before a recovery made a second recovery lose all that followed the first

**Status:** fixed

**How it showed.** In the review of [A96](A96.md), whose fix caused it. The power failed after a replica had filled its overflow area, and before it vouched.
A recovery from that disk kept the log's block in that place, and payments followed. The disk then lost its superblock, and a second recovery dropped them all.

**Cause.** The overflow area's block had the later view, so it hid the block that the first recovery had committed.

**Fix.** A block of the overflow area from before the disk's last recovery replaces no intact block.

**Test.** `an_overflow_area_from_before_a_recovery_does_not_hide_what_that_recovery_kept`

**Cost.** None.

**Review.** Its planted bug is caught. The same disks were also started without that superblock, salvaged, and recovered with a power cut at every write. Nothing was lost.
