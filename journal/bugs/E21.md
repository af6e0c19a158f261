# E21: a long `--linger` makes every read depose the primary

**Status:** fixed

**How it showed.** With `--linger 100ms`, six reads of an idle cluster failed, and caused 180 view changes.

**Cause.** While a read waited, twice the linger replaced the heartbeat period, even if it was longer.

**Fix.** The next heartbeat is due after the lesser of the two.

**Test.** `a_long_linger_does_not_hold_back_heartbeats_while_a_read_waits`

**Cost.** None.

**Review.** The script passes. Nothing else was tried.
