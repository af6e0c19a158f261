# Z4: `scrub` passes a note that cannot be read

**Status:** fixed

**Found by** an independent test with failing disks, by a model.

**How it showed.** Both copies of `landmarks` got bad sectors while the replica was stopped. `scrub` exited with 0, and each start waited ten seconds.

**Cause.** The scrubber checked only the notes that the start had found whole.

**Fix.** It reads the others afresh, and mends a bad copy from an intact one. If both are bad it writes empty contents, which every release reads as no note.
Having the owner write its defaults was rejected: an empty list of homes is evidence, and a missing note is none.

**Test.** `a_scrub_mends_every_note_that_went_bad_while_its_replica_was_stopped`, `a_scrub_mends_what_was_bad_at_the_start_and_makes_no_note_up`

**Cost.** One listing of the directory in each scrub.
