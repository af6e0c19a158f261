# S61: a duplicate under a later date is paid once its owner is forgotten

**Status:** fixed

**Found by** reading the cause of [S101](S101.md), by a model.

**How it showed.** A transfer was named by its date. Within the window its sender used the ID again with a later date or none, and was told of a conflict, or of the first transfer's refusal. It paid under a new ID. Then the first entry left the window, and a queued retry of the second was accepted.

**Cause.** A duplicate took no key, and its own date was later than the horizon.

**Fix.** Such a duplicate [spends its own name](../final-duplicates.md).

**Test.** `a_duplicate_under_a_later_date_or_none_is_never_paid_whoever_sends_it_again`, the other tests in its file, and a check of every refusal in the random runs.

**Cost.** A key for each such duplicate. One with no date of its own counts as an undated ID.
