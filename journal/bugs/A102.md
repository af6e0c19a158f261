# A102: running the level 2 release erases the superblock's record of a change of addresses

**Status:** fixed

**How it showed.** In the review of [A95](A95.md). A cluster changed its addresses, went back to the level 2 release, and was upgraded again.
The note on the only holder of a payment was then rolled back to before the change, and no view formed.

**Cause.** The level 2 release writes zeros there, and the record was made again only at the next change.

**Fix.** A start that finds a note and no record makes the record from the note. If the note is rolled back while the level 2 release still runs, nothing on
the disk shows the change, and it is the disk of a copy at the former addresses ([A14](A14.md)).

**Test.** `rule_17_a_change_of_addresses_is_remembered_across_an_earlier_release` (deleted in 5f67beb5)

**Cost.** None. The 16 bytes are now filled from a replica's second start on.

**Review.** Read only. The record overrules no note but an older one, as before. Nothing found.
