# S696: a restore keeps only about 130,000 of the refusals that it cuts off

**Status:** open

**Found by** the model that fixed [U26](U26.md). It is what is left of that bug.

**How it shows.** A restore to a position or a time cuts off more than 16 MiB of refused transfers. The plan warns, and names the position after which their IDs are free again.
From level 7, a retry of one waits until its bank has cancelled its failures, so it is paid only if the bank skips that step.

**Cause.** The plan holds the entries that log those refusals again, and every machine reads it whole.

**Why it is open.** The batches would have to be streamed to the stores before the incarnation that they name is drawn. See [the design](../plans-at-size.md#what-is-still-not-kept).

**Test.** `known_bug_s696_a_plan_keeps_every_refusal_that_it_cuts_off`, with the longest attachments, of which a plan keeps about 4,000.
