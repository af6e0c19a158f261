# W42: At level 5, imports stop after a sender's millionth line

**Status:** open

**Found by** an independent test of the fixes, by a model.

**How it showed.** With default limits and an archive, the eleventh file of 100,000 lines met the limit of undated IDs. Level 4 paid them all.
Near the limit, a refused turn was blamed on the clock, and a refused end of a turn gave exit code 0.

**Cause.** Derived IDs, claims and turns are version 8, so level 5 keeps them for good and counts them. Turns ignored that refusal.

**Fixed so far.** Turns are logged as markers are, so both cases fail and name the limit. That costs nothing.

**Still open.** The lines count. Leaving them out would let a bank keep IDs without bound, and deriving other IDs could pay an old file again. Neither was tried.

**Tests.** `the_limit_of_undated_ids_is_named_wherever_an_import_meets_it`, and `known_bug_w42_plain_lines_do_not_use_up_the_limit_of_undated_ids`, which is expected to fail.
