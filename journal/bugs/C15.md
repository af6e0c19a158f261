# C15: `log --follow` advises going on from a position that was given up

**Status:** fixed

**How it showed.** After a restore, the error ended with the stale position. With the new incarnation, that skipped six payments.

**Cause.** The hint was added to every error.

**Fix.** A stale cursor gets no such hint, and the help warns against changing only the incarnation.

**Test.** `a_follower_is_not_told_to_go_on_from_a_position_that_was_given_up`

**Cost.** None.

**Review.** The change was read for siblings, and its scripts were run again. Nothing was found.
