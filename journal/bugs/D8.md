# D8: `GetStatus` shows banks the archive's addresses and errors

**Status:** fixed

**How it showed.** A bank's `GetStatus` had each store's URL and the text of its last error.

**Cause.** The handler did not look at the caller.

**Fix.** For a bank, the URL and the error's text are empty, and the error of the receipt key no longer names its file. The health
and the lag are still shown.

**Test.** `the_status_shows_only_the_operator_the_archives_addresses_and_errors`

**Cost.** None.

**Review.** A bank is not shown the warnings either. One `trouble` text still had a store's address, which is fixed ([D24](D24.md)).
