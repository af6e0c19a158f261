# B16: a store that is emptied at the end of a read-back counts as verified

**Status:** fixed

**How it showed.** The store was emptied just before both readers finished. Their statements made it count as verified, and all six deleted
the history.

**Cause.** The last step of a pass wrote the marker and the statement to whatever was behind the URL.

**Fix.** That step checks the store's ID before the marker, and again before the statement. A statement can still land just after the store
is emptied, but it counts for nothing without the marker, and the recheck of [B15](B15.md) comes before any deletion.

**Test.** `a_store_that_is_emptied_during_a_read_back_does_not_count_as_verified`

**Cost.** Two small reads for each pass.

**Review.** The fix was read, and its scripts were run again. Nothing was found.
