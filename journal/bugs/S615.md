# S615: a check misses a post that was paid below level 4

**Status:** fixed

**Found by** an independent test on real processes, by a model.

**How it showed.** A post whose version 7 ID was dated ahead was paid at level 3, and forgotten. After the raise to level 6 a check did not list it, and its repeat was refused.

**Cause.** The raise logs such early IDs again, and a check searches old history only for those. But the raise leaves out posts and voids.

**Fix.** A check searches that history for a post or a void, unless its hold is still open.

**Test.** `a_check_finds_a_post_that_was_forgotten_early_although_the_raise_logged_none`.

**Cost, and what is left.** On a ledger that began below level 4, checking a post of a hold that is not open needs the archive.
