# W269: a new cluster waits for good beside two disks with unreadable sectors

**Status:** open

**Found by** a run of fresh seeds, by a model.

**How it showed.** In seed 1000000007000578 of five replicas, nothing had been committed. Two replicas waited to read their own disks, and a third counted as empty, so no view formed.

**Cause.** A power cut in the first write of the `wait` note leaves copy 0 unreadable, and no copy 1. The start takes that for a wait that it may have forgotten.

**Fix.** None was tried.

**Test.** `known_bug_w269_a_torn_first_write_of_the_wait_note_holds_up_no_start`
