# E47: a replica ignored its own overflow area in a view change

**Status:** fixed

**How it showed.** In the review of [E5](E5.md). Three replicas committed a batch on one log and one overflow area, and the log's disk was then rolled back. The replica
with the last copy could not lead. If it had also lost its superblock, the others formed a view without the batch.

**Cause.** The area was only served to peers. Neither a candidate's fetch nor an empty replica's report ([A31](A31.md)) looked in it.

**Fix.** Both do.

**Test.** `a_candidate_fetches_from_its_own_overflow_area`, `an_empty_replica_of_three_reports_what_is_in_its_overflow_area`

**Cost.** None.

**Review.** Tried the same abandoned block as in [A96](A96.md), with and without a superblock. The batch was kept every time.
If the old disk's replica leads beside the empty one, it can reuse a view number that no disk remembers: see [A104](A104.md).
