# E102: a quiet bank's feed does not get past its first page on slow disks

**Status:** fixed

**How it showed.** In the review of [A160](A160.md). On disks 1,000 times slower than usual, with calls of 1 s, a bank with no entries in that part of the log was refused its first page seven times in a row.

**Cause.** A late page halves the limit on entries. But a bank's page searched 16 segments for them, whatever the limit.

**Fix.** A page searches no more segments than its limit. A quick page that ends before the log does doubles the limit, even if it has no entries.

**Test.** `a_quiet_banks_feed_gets_through_history_on_disks_too_slow_for_a_full_page`

**Cost.** A quiet bank that asks for fewer than 16 entries takes more pages inside the replica to find them.
