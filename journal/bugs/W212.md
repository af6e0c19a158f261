# W212: a copy of a data directory has a receipt key that is in use, if 0.4.0 made the raise to level 4

**Status:** fixed

**Found by** a review of the known limits, by a model.

**How it showed.** As [K44](K44.md), on a ledger that was at level 4 before 0.5.0.

**Cause.** 0.4.0 moved the key and erased the old file. Nothing records that the key was ever in the data directory.

**Fix.** From level 6, a replica replaces a key whose file 0.4.0 wrote: see [the design](../retired-keys.md#keys-in-old-copies). Until then the status says that it will.

**Test.** `a_key_that_the_level_4_release_wrote_is_replaced_once_even_if_its_file_was_written_again`

**Cost.** Banks of such a ledger need the new keys after the raise, and must keep their earlier list for earlier receipts.
