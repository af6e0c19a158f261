# A96: `recover` and salvage kept an abandoned payment in place of a committed one in the overflow area

**Status:** fixed

**How it showed.** In the review of [E46](E46.md). A primary was cut off with a payment in its log, and its disk filled. It then vouched for a view that had another batch in
that place, and the other disks were lost. Both tools kept the abandoned payment, and left out the committed batch.

**Cause.** A survey saw a block of the overflow area only where the log had no intact one.

**Fix.** It also sees it where the log's block is of an earlier view. A view adds blocks only once its starting log is committed, so that block can never have been.
`recover` overwrites it, once it has listed it as dropped and backed it up ([A100](A100.md)).

**Test.** `an_abandoned_block_does_not_hide_the_overflow_area_from_a_recovery`, `an_abandoned_block_does_not_hide_the_overflow_area_from_a_salvage`

**Cost.** None.

**Review.** The overwritten block breaks F4's promise: [A100](A100.md). Across a recovery, the later view's block hid a committed one: [A101](A101.md).
