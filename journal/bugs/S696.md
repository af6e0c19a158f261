# S696: a restore keeps only about 780,000 of the refusals that it cuts off

**Status:** open

**Found by** the model that fixed [U26](U26.md). It is what is left of that bug.

**How it shows.** A restore to a position or a time cuts off more than 96 MiB of refused transfers. The plan warns, and names the position after which their IDs are free again.
From level 7, a retry of one waits until its bank has cancelled its failures, so it is paid only if the bank skips that step.

**Cause.** The plan holds the entries that log those refusals again, and every machine reads it whole.

**What was done.** The limit was 16 MiB, although every release reads a plan of 128 MiB. It is now six times as much. If one transfer in a hundred is refused at 150,000 a second, that is nine minutes instead of 90 seconds.
An hour would need about 700 MB. That plan would be one object, put in one call after the old cluster has been fenced, and read whole by every later plan. A put that kept failing would be worse than the warning, so the plan's own limit stays.

**Why it is open.** The batches would have to be streamed to the stores before the incarnation that they name is drawn. See [the design](../plans-at-size.md#what-is-still-not-kept).

**Test.** `known_bug_s696_a_plan_keeps_every_refusal_that_it_cuts_off`, with the longest attachments, of which a plan keeps about 23,000. `a_plan_keeps_25_mb_of_refusals` is the size at which that test first failed.
