# B84: one lost origin makes a restore drop another incarnation's payments with no warning

**Status:** fixed

**How it showed.** Found in review of [B80](B80.md). Old disks had been recovered, while the real cluster went on. With the real incarnation's origin object gone, a restore kept
the copy's log and had no warning, even from a single store. B80 also came back if the store that the first restore never saw had lost its origin.

**Cause.** Other incarnations were known only from the listing of `incarnations/`, and a store that did not list a superseded one was taken to have nothing of it.

**Fix.** An incarnation whose cluster has written a log is found by that log's keys, and can be named in `--from-incarnation`. It stands in every store that does not call it superseded.

**Test.** `a_lost_origin_does_not_hide_the_real_payments_behind_a_recovered_copy`, `a_store_that_has_lost_its_small_objects_still_shows_the_payments_that_a_restore_never_saw`

**Cost.** One more listing for each incarnation and store. If a store has lost the record of a restore to an earlier point, a later plan may warn of what that one gave up.

**Review.** Empty and half-written log objects under stray incarnations changed no plan. A whole copied one made the restore ask for `--from-incarnation`, which then worked.
