# S643: a plan's report and memory grew with every control that it read

**Status:** fixed

**Found by** a model, in a search for limits that only small ledgers stay under. It was found by reading, and not run at the real size.

**How it showed.** A plan that undid a change to a million accounts' limits would have had a warning for each, in a report of about 70 MB. The archive reads a report with one call, which is limited to a few megabytes. The plan also kept every control since its checkpoint in memory.

**Cause.** Both were written for a few controls a day.

**Fix.** A plan names the first 5,000 undone controls about accounts, and the first 5,000 others, so that a denial is not crowded out. One warning gives the positions of the rest. It keeps no other control about an account.

**Tests.** `a_plan_that_undoes_a_change_to_every_account_stays_small_and_still_names_the_rest`.
