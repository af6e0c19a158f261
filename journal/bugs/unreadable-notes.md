# unreadable-notes: a note that cannot be read is taken for absent

**Status:** fixed

**Found by** reading, in an independent test of disks by a model.

**How it showed.** In the simulator, reads of the notes failed for three seconds at a start. A wait for a log ended by itself and lost an acknowledged payment, and a copy's payment came in.

**Cause.** `read_copy` turned every error into no note. Each owner read its own note while it was being built, when the replica could no longer wait.

**Fix.** `Notes::load` reads all the notes once, with the superblock. A start waits indefinitely for a file that cannot be opened, and ten seconds for a bad sector if the note has no intact copy. A survey fails if it cannot open one.
Checking first and leaving the reads where they were would have been shorter, but the second read could still fail.

The overflow area was suspected of the same. Every reader that takes absence as evidence already reported a failure. But it was read through the page cache, so after a failed flush and a restart a replica
could have vouched for a block that the device lacked. It is now read from the device.

**Test.** `rule_8_a_wait_does_not_end_because_its_notes_cannot_be_read_for_a_moment`, `rule_19_a_copy_stays_out_although_the_notes_cannot_be_read_for_a_moment` and `the_overflow_area_is_read_from_the_device`.

**Cost.** Ten seconds at a start, if both copies of a note are bad. After that they count as damaged, and are no evidence.
