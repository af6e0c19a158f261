# W276: some clients are never served by a cluster that looks healthy

**Status:** fixed

**Found by** a run of fresh seeds, by a model.

**How it showed.** In seed 1000000007009640 of five replicas, all five were level and in one view, number 25,703, and some clients had no answer. The seed fails on b4e38df5 too.

**Cause.** A gap in the simulator. Every unanswered request had a hold, and was refused because the clocks were in doubt. All five clocks had been wrong at once, which is beyond the guarantee.
When they were corrected, four of them stepped forward by over a minute. A replica believes such a step only if two other clocks confirm it, and only one was left.
The four statuses asked for `mendlog accept-time`. The simulated operator ran that only if *no* clock was left, and the failure's message did not show warnings.

**Fix.** The operator runs it if fewer clocks are left than a confirmation takes. The message shows warnings. With that change the seed passes.

**Test.** `the_operator_accepts_the_time_only_if_too_few_clocks_can_confirm_a_correction`

**Cost.** None. Only the simulator changed.
