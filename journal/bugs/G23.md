# G23: `lookup` misses a version 7 ID whose date was let in by `AllowDates`

**Status:** fixed

**How it showed.** By reading. The test checks the client's queries against fake replicas.

**Cause.** While the log's time is behind, an ID can be logged up to a day before its date, and is then forgotten. A search by time allows for that in `created_at` only.

**Fix.** If an old ID is not found from its date on, the client searches the day before it too.

**Test.** `an_old_id_is_absent_only_if_the_day_before_its_date_has_been_searched`
