# W114: a restore keeps a late retry's `TOO_OLD`, and gives up the acceptance

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** A payment was accepted, and retried after the ID window. A restore cut off both, and the payment could not be sent again.

**Cause.** The plan kept every final refusal, so the retry came to own the ID.

**Fix.** The plan leaves out a `TOO_OLD` whose ID an earlier entry after the target had used, from the same sender or one that shares the ID.

**Test.** `the_late_retry_of_a_payment_that_is_given_up_does_not_take_its_id`

**Cost.** A plan that meets a `TOO_OLD` reads the replayed entries twice, from memory.
