# S805: a recovery from saved surveys missed a fast clock

**Status:** fixed

**Found by** [an independent test of level 7's fixes](../results/2027-01-10-second-tests-of-level-7.md), by a model, on the real programs.

**How it showed.** A ledger at level 6 lost its only store, and its disk lacked a refusal and the payment that replaced it. The bank's clock was 20 seconds fast, which showed about 9 MB from the end of the log.
After a recovery from a saved survey, a queued retry of the refused payment passed the fence, and the invoice was paid twice. It did not if the command was given the disk itself.

**Cause.** [K30's fix](K30.md) has the plan read the last 4 GiB of the kept log. A saved survey carries only the log since shortly before its checkpoint, and the plan took the end of that for the end of what could be known.

**Fix.** `recover --save` reads that history itself if its checkpoint is below level 7, and saves the leads that it finds. The plan adds them to its own. Every machine plans from the same surveys, so their tokens still agree.
Carrying the blocks would have made each survey 4 GiB, and letting each machine read its own disk would have given them different tokens.

**Test.** `a_saved_survey_tells_of_a_fast_clock_in_blocks_that_it_does_not_carry`.

**Cost.** Below level 7, saving a survey reads up to 4 GiB more. This was not timed. The leads follow the old body, and only if there are any, so older surveys are still read. But they have no leads, and 0.6.0 refuses a survey that has some.
