# S203: a duplicate is paid when it is sent again with `named_by_date`

**Status:** fixed

**Found by** an independent test of level 6 on real processes, by a model, before any release had it.

**How it showed.** A transfer that was not named by a date was a duplicate, and spent its bare ID. After the window it was sent again with a date and the flag, as when a bank turns that on while a retry is queued. It was paid.

**Cause.** A payment that was named by its date did not look for a spent bare ID.

**Fix.** It does, if its owner has spent any. See [one owner](../one-owner.md#one-name-for-a-duplicate).

**Test.** `a_retry_with_a_later_date_is_still_told_of_its_payment_once_that_has_left_the_window`
