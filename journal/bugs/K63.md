# K63: on an upgraded ledger, a payment with a given ID needs the archive

**Status:** open

**Found by** a review of the known limits, by a model.

**How it shows.** A ledger has history from level 3 that has been pruned, and its store is down. `mendlog pay` works, but with `--id` it sends nothing, even for a new version 7 ID.
An import with an `id` column searches in the same way.

**Cause.** Below level 4 nothing checked the date in a version 7 ID. So one that is dated today may have been paid then, by a sender whose clock was fast, and been forgotten since.
The commands promise never to pay an ID twice, and only the archive can rule that out.

**Why it stays open.** Skipping the search would be a guess. The ledger would have to know the latest date in any ID that it forgot below level 4, and that release did not record it.
One pass over the archive could find that date, for a new kind of entry to record. That was not built. It is the same gap as in [K25](K25.md).

**Test.** `known_bug_k63_a_new_given_id_is_paid_on_an_upgraded_ledger_while_the_archive_is_down`
