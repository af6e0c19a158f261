# W1: a payee's look-up of a new payment searches the archive

**Status:** open

**Found by** an independent attempt to break the fixes to chosen IDs, by a model.

**How it showed.** `lookup` without `--sender` failed as too long, or while the store was down.

**Cause.** The fix of [N3](N3.md) goes on searching after another sender's payment.

**Fix.** A version 7 ID that is dated in the window, and has been paid, needs no search.

**Test.** `new_version_7_ids_are_granted_and_looked_up_without_searching_level_3_history` (deleted in 5f67beb5).

**Cost, and what is left.** For a random ID, on a ledger that has forgotten such IDs, the search stays, since nothing else can rule out an older payment. The command prints what it has found, and advises `--sender`. Only that part is open: `known_bug_w1_a_payee_looks_up_new_random_ids_without_searching_the_archive`.
