# T17: a restart ends the wait for a watermark

**Status:** fixed

**Found by** an independent test of faults on real processes, by a model.

**How it showed.** Four machines went back to a snapshot, and the start rightly waited for a fifth machine's watermark. Restarted without that machine, the four served, and ten payments were lost.

**Cause.** Each had copied the watermark to its `shortfall` note, which only plans read. A candidate that started after that machine had gone down never heard of it either.

**Fix.** A replica claims its noted watermark as its own after a restart, or once no peer has claimed it lately, until it serves.
It does not do so at once, because a replica that merely lags would then seem to be behind its own machine, and could no longer help to expose a clone's disk.
A restart had that same effect, so the two are now kept apart: [W161](W161.md).

**Test.** `neither_a_restart_nor_a_new_candidate_ends_the_wait_for_a_watermark`

**Cost.** If a copy's machine has brought a false watermark to a cold start, only a plan ends the wait, even after that machine is gone.
