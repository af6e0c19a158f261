# C16: a large read of accounts shows half a request

**Status:** fixed

**How it showed.** The balances in one `GetAccounts` of 10,000 accounts summed to 1.

**Cause.** The change tracker took only as many operations as it had room for names. Some controls name no account, so
it skipped later operations while its list still looked complete.

**Fix.** It stops only once the list is full, which makes the reader read every account again.

**Test.** `a_tracker_that_is_not_full_has_every_changed_account`

**Cost.** None.

**Review.** The change was read, and the script run again. It held.
