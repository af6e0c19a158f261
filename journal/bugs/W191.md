# W191: a late repeat is called a conflict after another transfer was too old

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** Once a different transfer under a forgotten ID had got `TOO_OLD`, the unchanged repeat of the paid one was called a conflict. No money moved. All three clients did it, with a version 7 ID, and with a random ID and its date.

**Cause.** The refusal takes the ID, and the clients stopped at it. [W144](W144.md)'s search began only for a use with another date.

**Fix.** If the replicas know of an ID only that different transfers were too old, the clients search the archive.

**Test.** `a_late_repeat_is_no_conflict_after_another_transfer_was_too_old`, and the conformance case "a late repeat is no conflict because another transfer under its ID was too old".

**Cost.** Such a repeat needs the archive.
