# B51: a warning about a lost index never ends, and says that no entry is lost

**Status:** fixed

**How it showed.** An archived index and some of its epoch's entries were damaged. The status said both that entries were lost, and that none was.
After `archive accept-loss` the warning stayed, and a warning fails `status --wait`.

**Cause.** The fix of [E9](E9.md) kept every lost index until it was back. Without its entries, it never is, and the backups would replay for ever.

**Fix.** The indexes of epochs whose losses are accepted are forgotten. There is no such warning while entries are known to be lost.

**Test.** `an_index_whose_entries_are_lost_too_gives_no_warning_once_that_is_accepted`

**Cost.** In those epochs, only `mendlog archive repair` recomputes an index.

**Review.** Its test failed once its timing had shifted, because the loss of the entries was never found ([E64](E64.md), fixed). After that, 24 seeds passed, with
a segment index or an epoch table lost, each kind of room for a replay, and restarts after `accept-loss`.
