# T15: the retry of a denial that ran is told that nothing was denied

**Status:** fixed

**Found by** an independent test of disk faults under load, by a model.

**How it showed.** A replica's certificate was denied, and later allowed. With two other replicas down, a retry of the first request was refused, where it should get its first answer.

**Cause.** The guard against losing the quorum came before any look-up of the request.

**Fix.** A request that the guard refuses is still offered, for a revision of the denials that never comes. So it cannot be logged, but gets its first answer if it has run. [W173](W173.md) has replaced that with a full look-up.

**Test.** `the_retry_of_a_denial_gets_its_first_answer_although_a_new_one_would_be_refused`

**Cost.** None.
