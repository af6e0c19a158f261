# G21: an ID that was dated over 15 hours ahead below level 4 can be paid again around that date

**Status:** open, untouched

**How it showed.** By reading the fix of [G20](G20.md). The test asks the client where it would search. No real cluster was run, since that would take 14 hours.

**Cause.** From an hour before its date until that date leaves the window, such an ID looks like a new one, and a new one is not sought in the archive.

**Options, none built.** Every `pay --id` could search all history from below level 4. On an upgraded ledger that would be refused as too long, for good. A background pass could instead
find the greatest lead in that history, and log it.

**Test.** `known_bug_g21_an_id_that_was_dated_days_ahead_at_level_3_is_searched_for_on_that_day`
