# U16: level 5 forgets the ID of an old hold that was open at the raise

**Status:** open

**Found by** an independent test of the fixes, by a model.

**How it showed.** Once posted, the hold was accepted again under a new date.

**Cause.** The raise carries only the window, and that hold's key had left the index.

**Fix.** None has been tried. Closing such a hold could claim its key, and keep it.

**Test.** `known_bug_u16_a_hold_that_is_open_at_the_raise_keeps_its_id`
