# W126: an old open hold is not carried if its ID's date is far ahead

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** A hold from level 3 with such an ID was placed again straight after its post.

**Cause.** The fix of [U16](U16.md) carried only IDs with no date in them, and so did both models.

**Fix.** Every old open hold is carried unless its ID's date already refuses it.

**Test.** `a_hold_that_is_open_at_the_raise_keeps_its_id_once_it_is_posted`

**Cost.** Version 7 IDs are also looked up among the carried holds, if there are any.
