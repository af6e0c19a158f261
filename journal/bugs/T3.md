# T3: after a restart, requests before a lost entry get no first answer

**Status:** fixed with an archive, and without one by a change of the promise

**Found by** an independent test of the running cluster, by a model.

**How it showed.** An entry after the checkpoint was damaged on all six stopped replicas. After the start, the retry of an earlier, intact request got `DATA_LOSS`.

**Cause.** There were three. The check of the log learns hashes backward, and stopped at the lost block. The apply pipeline resolved nothing while a later block was damaged.
And a cold start with no store in its settings is cleared only once it has applied its whole log.

**Fix.** The check goes past a lost block whose header has the expected hash and names an intact parent, and the pipeline applies what it has loaded.
While the start is not cleared, a retry whose entries are intact gets `UNAVAILABLE`: its answer is not lost, but may not be given yet.

**The promise that changed.** It was that every retry gets its first answer. Now, with no archive, after a restart of the whole cluster, and while a later entry has no intact copy, such a retry may get `UNAVAILABLE` from every replica.
Such a start is cleared only by applying its whole log, and until then nothing may be answered from disks that could be old or a copy's. [The guarantees](../../docs/guarantees.md#once) say so. The old expected failure asked for the first answer, and still would fail.

**What is a limit.** If the lost block's header is destroyed too, `DATA_LOSS` is true: see [the two histories](../limits-of-knowledge.md#a-destroyed-header).

H31's test demanded `DATA_LOSS` for such a retry, which is this bug. It now demands `UNAVAILABLE` for the retry and `DATA_LOSS` for a new write. Nobody else has checked that change.

**Test.** `a_request_before_a_lost_entry_gets_its_first_answer_after_a_restart`, `with_no_archive_such_a_request_is_not_called_lost`

**Cost.** None on a payment's path.
