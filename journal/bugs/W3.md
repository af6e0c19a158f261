# W3: granting a new payment needs the archive

**Status:** fixed

**Found by** an independent attempt to break the fixes to chosen IDs, by a model.

**How it showed.** On a ledger with level 3 history, `approval grant` failed while the store was down.

**Cause.** The fix of [N1](N1.md) searched for every proposed ID.

**Fix.** It skips dated version 7 IDs, which the ledger refuses by itself.

**Test.** `new_version_7_ids_are_granted_and_looked_up_without_searching_level_3_history` (deleted in 5f67beb5).

**Cost, and what is left.** None.
