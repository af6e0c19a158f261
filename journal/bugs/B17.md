# B17: a new store is called verified without an epoch's log

**Status:** fixed

**How it showed.** With one bit flipped in the only store's epoch table, a second store got its marker and its read-backs, and lacked that
epoch's log.

**Cause.** A pass that gave up a lost table also skipped the log whose hashes the table holds.

**Fix.** The pass then follows that log back from the end of the segment or epoch, by the blocks' parent hashes.

**Test.** `a_new_store_gets_the_log_of_an_epoch_whose_table_is_lost`

**Cost.** None.

**Review.** Its scripts pass. Its test waited only for the first verified epoch, and now checks the log after each one.
