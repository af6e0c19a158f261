# G21: an ID that was dated over 15 hours ahead below level 4 can be paid again around that date

**Status:** fixed

**How it showed.** By reading the fix of [G20](G20.md). The test asks the client where it would search. No real cluster was run, since that would take 14 hours.

**Cause.** From an hour before its date until that date leaves the window, such an ID looks like a new one, and a new one is not sought in the archive.

**Fix.** Nothing tells such an ID from a new one, so no date in an ID limits the search of history from below level 4. Every version 7 ID that is not found accepted is sought in all of it,
unless the caller vouches for its date, as a command does for an ID that it has just made. The allowance of 15 hours is gone. A search that would outlast the deadline is refused, with the deadline that it needs.

That refusal would have made a bank's import fall back to seeking only its first line among the operator's transfers. Version 7 IDs are now left out of that fallback. This was found by reading, and has no test.

**Cost.** None on a ledger that was founded at level 4. On an upgraded one, `pay --id` needs the archive for good, and by the client's estimate 164 s for a year of 80-minute epochs.
An import pays that for each `id`, so a large new file should use `--name`. The estimate is too high for a sender that has dated random IDs since the raise, as it counts those epochs too.

**Not built.** A background pass could find the latest date in any ID of that history, or list the IDs that were dated ahead, and log that. It would remove the cost, but needs a change to the ledger.

**Tests.** `an_id_that_was_dated_days_ahead_at_level_3_is_searched_for_on_that_day`, `an_id_dated_today_is_sought_in_all_history_below_level_4_or_is_not_sent` (deleted in 29550a5a)
