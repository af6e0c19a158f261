# W212: a copy of a data directory has a receipt key that is in use, if 0.4.0 made the raise to level 4

**Status:** open

**Found by** a review of the known limits, by a model.

**How it showed.** As [K44](K44.md), on a ledger that was at level 4 before this release.

**Cause.** 0.4.0 moved the key and erased the old file. Nothing records that the key was ever in the data directory.

**Fix.** Not built. Replacing every key that 0.4.0 wrote would close it. But ledgers whose keys were never exposed would then have all their receipts refused, as in [W89](W89.md).

**Test.** `known_bug_w212_a_key_that_the_level_4_release_moved_is_replaced` is expected to fail.

**Cost.** None.
