# W10: a proposed post settles another sender's hold

**Status:** fixed

**Found by** an independent attempt to break the fixes to chosen IDs, by a model.

**How it showed.** The hold that was meant was voided, a bank placed one with its ID, and the grant posted that.

**Cause.** The check of [N17](N17.md) ran only when the post was proposed.

**Fix.** `approval grant` refuses if such a hold has been placed since.

**Test.** `a_proposed_post_does_not_close_a_hold_that_was_placed_after_it`.

**Cost, and what is left.** A read for each proposed post or void. The libraries' `approve` does not check.
