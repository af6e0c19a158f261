# K30: a refusal that a restore gave up no longer holds its ID

**Status:** open, for a clock that first runs fast in entries that no source has

**Found by** the project's own list of limitations, and shown on real processes by an independent test of the known bugs, by a model.

**How it showed.** A payment was refused, and its bank paid under a new ID. A restore gave up both. The bank sent the accepted one again, a queued retry of the refused one arrived too, and both were paid.

**Cause.** A restore gives up refusals like any other entry.

**Fix.** From level 5, a plan replays what its target cuts off, and logs the refused transfers again. [The design](../kept-refusals.md) has the options, and shows what it cannot keep:
a refusal that no source has, that follows a hole or is on another branch, or that is beyond the replay's limits. From level 6, [a fence](../restore-fence.md) stops the retries of those, and rests on the sender's word only where the sender gives it.

**Test.** `a_refusal_that_a_restore_gave_up_still_holds_its_id`, `a_refusal_that_a_restore_cuts_off_stays_final_unless_the_operator_says_otherwise`.
`a_queued_retry_of_a_refusal_that_no_source_has_is_not_paid` tries every kind of ID.

**Cost.** A plan with a target loads its checkpoint and replays the log, up to 2 GiB in memory, and grows by up to about 16 MiB. This has not been timed.

**The simulator's check** at first took a kept refusal's outcome and annex from the plan's own entry, so a plan that logged an accepted payment as refused would have passed. A review of the tests, by a model, found that.
The sender must now have sent that transfer and annex, and its given-up receipt must have that outcome. That check was once removed when seeds failed, which hid [W220](W220.md).
If the sender had no receipt when a plan was carried out, any refusal still passes. Closing that would take a replay of each given-up log through the model, which was not built.

## At level 7

Three ways past the fence were left: a sender that names the incarnation for a refused transfer, a bank that is marked too soon, and a date that was further ahead than the outage was long.
Naming the incarnation no longer suffices, since an old transfer [waits for two marks](../restore-order.md), by which time it has been cancelled. A bank marks itself, so only it can do that too soon.
The ledger now remembers each bank's lead, and doubts its dates by that much: `a_fast_clocks_transfer_waits_although_it_is_dated_after_the_opening`.

A lead that first appears in the lost entries stays open. [The design](../restore-order.md#dates-that-are-ahead) has the two histories that the ledger cannot tell apart without stopping every bank.
`known_bug_k30_a_clock_that_first_runs_fast_in_the_lost_entries_gets_a_retry_past_the_fence` shows it.

An independent test then showed that the same happened to a ledger that is restored from level 6, however long the clock had been fast, since level 6 records no leads.
A plan now works the leads out and logs them, from the last 4 GiB of a kept log whose checkpoint is below level 7, and from every given-up entry that it can read.
[The design](../restore-order.md#leads-that-only-a-plan-can-know) has the options, and what was tried for the entries that no source has.

**Tests.** `a_clock_that_ran_fast_only_below_level_7_gets_no_retry_past_the_fence`, `a_clock_that_first_runs_fast_in_the_entries_that_are_cut_off_gets_no_retry_past_the_fence`
