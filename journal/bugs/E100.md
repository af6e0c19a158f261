# E100: a look-up of many pruned IDs in the window never finishes

**Status:** fixed

**How it showed.** In the review of [E74](E74.md). A `GetTransfers` of 1,500 pruned IDs, with no range of time, got `UNAVAILABLE` 41 times in a row from an archive that answered in 100 ms.

**Cause.** Only the cache carried such a look-up over to its next call. If it needed more blocks than the cache holds, each call evicted what the next one needed first.

**Fix.** It keeps a memo, as a statement does. The memo now also records whether a refused entry is in the caller's feed.

**Test.** `a_look_up_of_pruned_ids_that_outlasts_its_call_and_the_cache_is_finished_by_asking_again`, `a_memo_shows_no_bank_more_or_less_than_a_whole_query_would`

**Cost.** The memo's memory, as in E74.
