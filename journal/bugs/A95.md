# A95: after one change of addresses, a rolled-back note makes a real disk look like a copy's

**Status:** fixed

**How it showed.** Seed 490125 formed no view. On the replica with the longest log, every file but the superblock had been rolled back to before the cluster's one change of addresses.

**Cause.** Only the note said where the log was written ([A30](A30.md)). It named the former addresses, which the peers had forgotten, and so denied. The same fault on a
copy's disk made it pass for a real one. Having the peers remember the former addresses would let a copy that runs there win.

**Fix.** Once the note of a change is flushed, every superblock records its sequence number and the new digest. A note with a lower number is corrected, at a start
and in a survey. A missing note is still no evidence, so the status's advice to delete it still works.

**Test.** `rule_17_one_change_of_addresses_is_survived_if_the_last_holders_note_is_rolled_back`, `rule_17_a_copy_does_not_win_although_its_note_is_rolled_back`,
`rule_17_a_note_that_replaces_a_deleted_one_is_not_taken_for_an_older_one`

**Cost.** Format: 16 bytes of the superblock, which earlier releases ignore, and which stay zero until the addresses or the CA change. No more writes.

**Review.** Three real replicas changed addresses and went back to the level 2 release, which started on the new bytes. It erases them: [A102](A102.md).
