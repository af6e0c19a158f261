# A21: two power cuts make a replica with no log give up its disk

**Status:** fixed

**How it showed.** In a random simulation after the fix of A12, one power cut destroyed one slot of the superblock, and the next
destroyed another pair. The replica started as empty.

**Cause.** Only a wholly destroyed pair was rewritten first, so power cuts alone could leave three slots, which A12 distrusts.

**Fix.** A pair with any bad slot is rewritten before a whole one.

**Test.** `no_series_of_power_cuts_that_spare_some_slots_damages_more_than_one_pair`

**Cost.** None.

**Review.** The seed that showed it fails on the commit of that time, and passes there with this fix alone.
