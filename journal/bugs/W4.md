# W4: during the upgrade to level 5, a listed hold's post loses its reference

**Status:** fixed

**Found by** an independent attempt to break the fixes to chosen IDs, by a model.

**How it showed.** A replica of the level 4 release ignored `with_references`.

**Cause.** The fix of [N18](N18.md) repeated the mistake of [N2](N2.md).

**Fix.** The field is optional, and all three clients look up an open hold whose reference is absent.

**Test.** `test_a_hold_that_the_level_4_release_lists_has_its_reference` (deleted in 29550a5a).

**Cost, and what is left.** One more read for each sender on a page, at such a replica.
