# K25: an ID from before a raise is paid again

**Status:** fixed

**Found by** an independent test of the known limits on real processes, by a model.

**How it showed.** An ID that was in the window at the raise was forgotten afterwards.

**Cause.** IDs were marked for keeping only as they were logged.

**Fix.** The raise to level 5 carries the whole window. [The design](../one-id-one-payment.md) has the options.

**Test.** `an_upgrade_forgets_no_id_before_the_raise_or_after_it` (deleted in 5f67beb5).

**Cost, and what is left.** The window's random IDs are kept for good, and so are all its IDs from below level 4: up to 10 GB of memory for 4 billion.

IDs that an earlier release had already forgotten stay forgotten, since applying may not read the archive. From level 6 [the ledger refuses what it cannot check](../old-ids.md): `an_id_that_was_forgotten_before_the_upgrade_is_not_paid_again`,
and `an_id_that_level_5_forgot_without_its_senders_word_is_not_paid_again`. One kind of version 7 ID was left, as [S60](S60.md).
