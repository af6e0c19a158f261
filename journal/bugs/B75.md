# B75: a restore drops whole epochs with no warning if their manifest is all that is left

**Status:** fixed

**How it showed.** Found in review of [B6](B6.md). A store had lost the end of its log and its tables, but had its epoch markers and manifests. The plan ended long
before the newest marker, and said that it lost only what had not reached the archive.

**Cause.** A marker counted as evidence of the log's length only if its manifest was lost. One whose manifest was intact could still be passed over for a lost table.

**Fix.** Every marker that can be read counts, so the plan warns of the hole.

**Test.** `a_checkpoint_that_is_passed_over_shows_how_far_the_log_went`

**Cost.** None.

**Review.** It held. With [B79](B79.md) fixed, none of 3,600 plans from two stores with objects removed or damaged at random was short or wrong without a warning.
