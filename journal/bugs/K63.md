# K63: on an upgraded ledger, a payment with a given ID needs the archive

**Status:** fixed

**Found by** a review of the known limits, by a model.

**How it shows.** A ledger has history from level 3 that has been pruned, and its store is down. `mendlog pay` works, but with `--id` it sends nothing, even for a new version 7 ID.
An import with an `id` column searches in the same way.

**Cause.** Below level 4 nothing checked the date in a version 7 ID. So one that is dated today may have been paid then, by a sender whose clock was fast, and been forgotten since.
The commands promise never to pay an ID twice, and only the archive can rule that out.

**Fix.** Since [S60](S60.md), the raise to level 6 reads that history once, and the operator logs again each ID that was forgotten before its date. The ledger relies on that for plain calls, and now the search does too.
It skips that history for a version 7 ID that is dated in the window, unless the operator has used it. An import skips it for such an ID with no known use.

**What is left.** Until the raise, skipping the search would still be a guess. After `--skip-early-ids`, the commands now run the same risk as plain calls, which that flag describes.
A look-up of an ID that is found nowhere else still searches, since a bank is not shown what the operator logged without TLS.

**Test.** `a_new_given_id_is_paid_on_an_upgraded_ledger_while_the_archive_is_down`, `once_the_early_ids_have_been_checked_only_those_are_searched_for_before_they_are_sent`
