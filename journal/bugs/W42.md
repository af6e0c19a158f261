# W42: At level 5, imports stop after a sender's millionth line

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** With default limits and an archive, the eleventh file of 100,000 lines met the limit of undated IDs. Level 4 paid them all.
Near the limit, a refused turn was blamed on the clock, and a refused end of a turn gave exit code 0.

**Cause.** Derived IDs, claims and turns are version 8, so level 5 keeps them for good and counts them. Turns ignored that refusal.

**Fix.** Turns are logged as markers are, so both cases fail and name the limit. A hundred dated version 8 IDs count as one undated ID, for a ledger's first billion.

| Option | Against it |
|---|---|
| Forget them, as level 4 did | The API would pay a line again under a new date, which [K24](K24.md) forbids |
| Derive version 7 IDs from the name's first run | The previous release's command derives the old IDs, and would pay the file again |
| Do not count them | Any bank could use 2.5 bytes of every replica's memory for each payment, without end |
| A second limit | A second count to show, raise and alert on, in three clients |
| **Count them at a hundredth, up to a total** | Imports still stop, at 100 million lines. IDs that are kept for good need some bound, and the alert now comes 50 million lines ahead |

Only the last was built. Without the total, 900 banks could take 225 GB.

**Tests.** `the_limit_of_undated_ids_is_named_wherever_an_import_meets_it`, `a_hundred_plain_lines_count_as_one_undated_id_and_are_kept_for_good`

**Cost.** Up to 2.5 GB more memory, by calculation, and one more number for each sender in a snapshot at level 5.
