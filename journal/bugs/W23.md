# W23: retries get `DATA_LOSS` if two adjacent blocks each lose an entry

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** After a restart, retries of earlier, intact requests got no first answer.

**Cause.** The fix of [T3](T3.md) stepped over only one damaged block.

**Fix.** The walk follows matching headers until a block is intact. That alone was not enough: the pipeline loads no block unless it knows the hashes of those after it, so the walk also returns the hashes in between.

**Test.** `a_request_before_three_adjacent_lost_blocks_gets_its_first_answer_after_a_restart`

**Cost.** None on a payment's path.
