# T3: after a restart, requests before a lost entry get no first answer

**Status:** open

**Found by** an independent test of the running cluster, by a model.

**How it showed.** An entry after the checkpoint was damaged on all six stopped replicas. After the start, the retry of an earlier, intact request got `DATA_LOSS`.

**Cause.** There were three. The check of the log learns hashes backward, and stopped at the lost block. The apply pipeline resolved nothing while a later block was damaged.
And a cold start with no store in its settings is cleared only once it has applied its whole log.

**Fix.** The check now goes past a lost block whose header has the expected hash and names an intact parent, and the pipeline applies what it has loaded.

**What is left.** The third cause stays. The lost entry, or one after it, may record a store that the settings omit, and that store may show that a restore has replaced these disks.
A first answer would then be false, so the cluster refuses. It also refuses if the lost block's header is destroyed, since nothing then shows that the earlier blocks are not an abandoned view's.
The refusal now says that the write may have run.

**Test.** `a_request_before_a_lost_entry_gets_its_first_answer_after_a_restart` passes. `known_bug_t3_the_same_holds_with_no_archive` is expected to fail.

**Cost.** None on a payment's path.
