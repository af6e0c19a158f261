# K30: a refusal that a restore gave up no longer holds its ID

**Status:** open

**Found by** the project's own list of limitations, and shown on real processes by an independent test of the known bugs, by a model.

**How it showed.** A payment was refused, and its bank paid under a new ID. A restore gave up both. The bank sent the accepted one again, a queued retry of the refused one arrived too, and both were paid.

**Cause.** A restore gives up refusals like any other entry.

**Fix.** From level 5, a plan replays what its target cuts off, and logs the refused transfers again. [The design](../kept-refusals.md) has the options, and shows why the rest stays open:
a refusal that no source has, that follows a hole or is on another branch, or that is beyond the replay's limits.

**Test.** `a_refusal_that_a_restore_gave_up_still_holds_its_id`, `a_refusal_that_a_restore_cuts_off_stays_final_unless_the_operator_says_otherwise`.
`known_bug_k30_a_refusal_that_no_source_has_still_holds_its_id` is expected to fail.

**Cost.** A plan with a target loads its checkpoint and replays the log, up to 2 GiB in memory, and grows by up to about 16 MiB. This has not been timed.

**The simulator's check** takes a kept refusal's outcome and annex from the plan's own entry, so a plan that logged an accepted payment as refused would pass. A review of the tests, by a model, found that.
A check against the given-up receipts was tried, and undone. It failed seed 15 of one replica wrongly: the plan asked for `TooOld`, as the receipt said, but a kept entry owned the ID, so the new entry got `DuplicateId`.
It must compare the refusal that the plan asks for, link by link. It also failed seeds 77, 1030 and 1036 of six replicas, which were not examined. The last two had `ChainFailed`, and may show that a chain with several different refusals keeps only one.
