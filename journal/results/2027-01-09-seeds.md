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
| 246000283 | The product | A cold start waits without limit for a replica that cannot ask a new store. See K72, below |

The first guess for the four unrepaired blocks was that splicing needs a header. It does not: it chains from block 0, which was the one that was missing.

`the_checker_is_told_of_every_side_record_that_a_flush_covers`, `rule_17_a_side_record_counts_beside_a_superblock_of_an_earlier_view` and
`a_first_entry_that_spans_two_blocks_is_repaired_once_it_is_put_back` script the first, second and fourth rows. `a_plan_from_another_ledgers_store_names_that_ledger` and
`a_hole_in_a_log_that_was_given_up_makes_the_next_restore_ask_about_the_piece_before_it` script what the product does in the sixth and seventh. The third and fifth rows have no scripted test.

## Earlier failures that had no diagnosis

| ID | What was done | Finding |
|---|---|---|
| K69: a disk that a recovery left out was written to | Started a real replica of b6526551 that heard no peer | After 2.2 s it stopped waiting for peers, and rewrote its two superblock files. No other file changed. A starved machine can take that long to connect, which would explain the failure. Its output was not kept. It [stays open](../bugs/K69.md) |
| K70: a denial was reported as unknown | Ran `readers_see_what_their_bank_or_the_operator_sees_and_cannot_pay` at b6526551, while its replica was paused at random for 0.5 s | 4 of 12 runs failed in that way. After an attempt that timed out, a denial is rightly reported as unknown, so the test was wrong. Its client now sends once, and 12 of 12 pass. The name of the test that first failed was not kept |
| K71: a restore asks which log to keep | Replayed 101317000000068 and 101332000000071 at fb932584 | The same as 286000386. Both pass with that change. The other two seeds were not replayed |
| K72: a cold start waits for an empty store | Replayed 101322000000039 at fb932584, and 246000283 at b6526551 | Both fail, and both pass if a replica that is still `Asking` is ignored. That is only a diagnosis, since such a replica may be reading a real store. A replica that cannot apply the log now asks anyway, and finds the store empty. `a_replica_that_cannot_apply_the_log_holds_up_no_cold_start_beside_a_new_store` scripts it |
| K73: the test of 200 seeds failed | 45004b2f was rebased away, so the test was run at 46e09d58, the last commit before that run was recorded | Seed 61 fails: an emptied store's 68 epochs are uploaded, but not read back in time. It passes with 53ce0147 alone, which keeps eight steps in flight instead of six. It has no scripted test |

## Fresh seeds, after the changes to stores, plans and moves

Of 1,600 seeds at 35ee1f9f, 200 at each size with and without disasters, one failed. The first runs of the range from 10^15 found three more.

| Seed | Fault of | Cause |
|---|---|---|
| 10510000800092, one replica, disasters | The check | The only disk was rolled back, and the store held the start of a batch. The plan gave that up, and listed it. The check took the furthest point known to be committed for a promise to keep it. `the_start_of_a_batch_that_only_a_store_holds_is_given_up_and_listed` scripts it |
| 1000000000200032, three replicas | The simulated operator | The two-person rule refused the request that lifts the rate limits at the end of a run. Two operators now lift them |
| 1000000000700079, one replica | Not settled | The replica began to rebuild its state from the log while its disk was nearly full, with a reserve of 64 KiB. The replay ran out of room, and calls got `Unavailable` where the check expects `DisksFull`. Allowing that only moved the failure to the next read, so it was taken back. **This seed still fails** |
| 1000000000700064, one replica | Not settled | After many jumps of its only clock, holds get `ClockInDoubt` for the last 60 s of the run. The seed passes at 35ee1f9f. **It still fails** |
