# S70: two crashes can destroy both copies of a note

**Status:** fixed

**Found by** reading the code for [T12](T12.md), by a model. It was not seen in a run.

**How it would show.** A crash tears copy 1. The next process writes copy 0 first, which is the only intact one, and a second crash tears that.

**Cause.** The copies were always written in the same order.

**Fix.** The copy that is bad or older goes first, also after a failed write. So `verify` may call two bad copies damage.

**Test.** `the_only_intact_copy_is_not_the_first_to_be_overwritten`

**Cost.** None.
