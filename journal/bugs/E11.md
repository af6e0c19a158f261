# E11: two answers that are on the local disk wait for the archive

**Status:** fixed

**How it showed.** With every store down, the retry of a recent request got `UNAVAILABLE` if its first transfer repeated
a pruned ID. So did a feed that was resumed at the end of the log with its old `since`.

**Cause.** The retry was looked for under its first transfer's ID before its own key. The feed looked up the position of
`since` wherever its cursor was.

**Fix.** A retry is looked for under its own key first. A feed asks `Query::FeedStart`, which reads nothing if the
cursor is past the epoch that has `since`.

**Test.** `the_retry_of_a_recent_request_that_repeats_a_pruned_id_does_not_need_the_archive`,
`a_feed_that_is_resumed_with_a_pruned_start_time_does_not_need_the_archive`

**Cost.** One more search of the index for most retries. Inside the ID window the filters in memory answer it.

**Review.** The change was read, and the script run again. It held.
