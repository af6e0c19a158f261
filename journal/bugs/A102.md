# A102: running the level 2 release erases the superblock's record of a change of addresses

**Status:** open, untouched

**How it showed.** In the review of [A95](A95.md). A cluster changed its addresses, went back to the level 2 release, and was upgraded again.
The note on the only holder of a payment was then rolled back to before the change, and no view formed.

**Cause.** The level 2 release writes zeros there, and the record is made again only at the next change.

**Fix.** None yet. The record could be made whenever it is absent and a note exists, but that changes the golden superblocks.

**Test.** `known_bug_a102_a_change_of_addresses_is_remembered_across_an_earlier_release`

**Cost.** None.
