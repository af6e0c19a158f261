# The twenty seeds that failed at b6526551

Twenty of 28,500 fresh seeds failed. Each was replayed on that commit, and again with only the change that should cure it. Nineteen then pass to their ends.
Three were the product's fault, and none lost an entry. Seeds are given without their prefix, 7717.

| Seeds | Fault of | Cause |
|---|---|---|
| 146000022, 266000158, 406000038 | The check | A flush covered both pairs of side records, since a killed process had left one unflushed. The checker read only the first slot |
| 383000143, 403000052 | The check | A superblock was rolled back to an earlier view with the same head, so a later view's side record still applied. The commit was true, and a majority had recorded it. The checker looked for acks only up to the superblock's view |
| 296000198 | The check | A superblock whose flush was never seen was credited to an earlier view |
| 116000217, 283000194, 383000126, 383000127 | The simulator | Entry 1 spanned two blocks, so block 0 ended at position 0. That counted as pruned, and the block was never put back |
| 313000016, 353000112 | The simulated operator | Only an empty disk of three held an uncommitted block. Its entries were put back without its header, so nothing gave its hash, and the start rightly waited. The manual puts back whole blocks |
| 186000026, 383000130 | The simulated operator | It restored from a bucket that held another ledger's identity |
| 286000386, 293000175, 405000044 | The simulated operator | A store lost an object of a log that an earlier restore had given up. The piece before the hole ends at a block that no record names, so the next restore rightly asks which log to keep |
| 326000263 | The product | [L3](../bugs/L3.md) |
| 356000384 | The product | [A late lineage note](../bugs/late-lineage-note.md) |
| 246000283 | The product | A cold start waits without limit for a replica that cannot ask a new store. It is the one that these changes do not cure |

The first guess for the four unrepaired blocks was that splicing needs a header. It does not: it chains from block 0, which was the one that was missing.

`the_checker_is_told_of_every_side_record_that_a_flush_covers`, `rule_17_a_side_record_counts_beside_a_superblock_of_an_earlier_view` and
`a_first_entry_that_spans_two_blocks_is_repaired_once_it_is_put_back` script the first, second and fourth rows. The third row and the operator's mistakes have no scripted test.

## Earlier failures that had no diagnosis

| ID | What was done | Finding |
|---|---|---|
| K69: a disk that a recovery left out was written to | Started a real replica of b6526551 that heard no peer | After 2.2 s it stopped waiting for peers, and rewrote its two superblock files. No other file changed. A starved machine can take that long to connect, which would explain the failure. Its output was not kept |
| K70: a denial was reported as unknown | Read the client. Not reproduced | After an attempt that timed out, a denial is rightly reported as unknown. Load can cause such a timeout. The test's name was not kept |
| K71: a restore asks which log to keep | Replayed 101317000000068 and 101332000000071 at fb932584 | The same as 286000386. Both pass with that change. The other two seeds were not replayed |
| K72: a cold start waits for an empty store | Replayed 101322000000039 at fb932584 | Two replicas cannot apply the log, and so never ask the store, while four find it empty. It looks like 246000283, but no fix was tried on it |
| K73: the test of 200 seeds failed | Nothing | Commit 45004b2f is not in the repository, and the output was not kept |
