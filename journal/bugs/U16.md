# U16: level 5 forgets the ID of an old hold that was open at the raise

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** Once posted, the hold was accepted again under a new date.

**Cause.** The raise carries only the window, and that hold's key had left the index.

**Fix.** The raise records those holds in the ledger's state, and each owns its ID as an open hold does. Claiming a key when the hold closes was rejected: the key would point to the post, which has another ID.

**Test.** `a_hold_that_is_open_at_the_raise_keeps_its_id_once_it_is_posted`

**Cost.** About 80 bytes of memory, and 20 in every checkpoint, for each such hold, for good. The raise reads all open holds once.
