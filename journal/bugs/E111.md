# E111: a recovery's backup lacked a dropped block of the overflow area

**Status:** fixed

**How it showed.** In the review of [E106](E106.md). A plan dropped a block of the area whose header was destroyed, and said that it was copied. The backup had zeros.

**Cause.** The copy was read from the log, and only a block with a plausible header appears there.

**Fix.** If the log has other bytes than the survey, the survey's go at the end of the backup.

**Test.** `a_recovery_copies_a_dropped_block_of_an_overflow_area_that_has_no_header`

**Cost.** None.

**Review.** Read only. Nothing found.
