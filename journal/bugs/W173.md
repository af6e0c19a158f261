# W173: the retry of a denial is refused if its answer is not in memory

**Status:** fixed

**Found by** an independent test of recent fixes, by a model.

**How it showed.** As [T15](T15.md), from a client that had skipped over 1,024 request numbers. Every replica told the retry that nothing was denied.

**Cause.** T15's fix asked `StateMachine::has_run`, which is also false if the answer is on the disk, or the client table is locked.

**Fix.** `Call::FirstAnswer` waits for a read index, makes the full look-up, and logs nothing. The guard refuses a request only if that finds none. It replaces the revision that never comes.

**Test.** `the_retry_of_a_denial_gets_its_first_answer_although_that_is_not_in_memory`

**Cost.** One more linearizable read for each refused denial.
