# U16: level 5 forgets the ID of an old hold that was open at the raise

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** Once posted, the hold was accepted again under a new date.

**Cause.** The raise carries only the window, and that hold's key had left the index.

**Fix.** The raise records those holds in the ledger's state, and each owns its ID as an open hold does. Claiming a key when the hold closes was rejected: the key would point to the post, which has another ID.

**Test.** `a_hold_that_is_open_at_the_raise_keeps_its_id_once_it_is_posted`

**Cost.** About 80 bytes of memory, and 20 in every checkpoint, for each such hold, for good. The raise reads all open holds once.

# U16 (0.6.0): an auditor's check gives a false final answer

**Status:** fixed

**Found by** an independent test on real processes, by a model.

**How it showed.** For a second leg of the operator's payment, the operator was told `PROVISIONAL` and an auditor `CONFLICT`. The leg's bank then sent it, and it was paid.

**Cause.** Only an operator's question was given an author, and a question without one is taken to come without TLS, where no ID is shared.

**Fix.** An auditor's check is given an author too. Nothing logs it.

**Test.** `an_auditors_check_gets_the_operators_answer`.

**Cost, and what is left.** None.
