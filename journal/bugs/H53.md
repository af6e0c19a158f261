# H53: a plan does not say that a store may be a mirror at the same URL

**Status:** fixed

**How it showed.** A restore from such a mirror said that the old cluster is told to stop. That cluster then started with the real store, and paid. [The fourth review](../results/2027-01-08-fourth-review-of-the-planner.md) has the steps.

**Cause.** No source can tell the two apart, and the list of what is not known left that out.

**Fix.** The list has it. Only the omission is fixed: two ledgers remain possible, as a limit of the design.

**Test.** `a_plan_says_that_its_store_may_be_a_copy_at_the_same_url`
