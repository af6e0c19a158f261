# T18: writes stay refused after a lost entry has been repaired

**Status:** fixed

**Found by** an independent test of faults on real processes, by a model.

**How it showed.** An entry was lost, and the headers of the blocks before it were damaged. Once it was put back, every replica repaired every block. One still said that an earlier block had no intact copy, and writes stayed refused.

**Cause.** To replay the log before a lost block, a replica took a hash on which two damaged headers agreed for a known one. If the same bit is flipped in both, it searched for ever for a block that never existed.
That was found by reading, and the test shows the same status. The original disks were not examined. The first guess, a request that was never closed, was wrong.

**Fix.** Such a hash is kept apart as a guess. Only the replay uses it, so it reaches neither the scrubber nor the comparison of logs. A search is dropped once the verified hash differs.

**Test.** `writes_resume_although_two_damaged_headers_agreed_on_a_wrong_hash`

**Cost.** None.
