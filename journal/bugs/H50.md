# H50: a plan that is resumed without its disks still calls them witnesses

**Status:** fixed

**How it showed.** A restore was cut short, and the old cluster took 20 more payments. Run again with no `--salvage`, `--yes` gave them up unlisted. [The fourth review](../results/2027-01-08-fourth-review-of-the-planner.md) has the steps.

**Cause.** A resumed plan was compared only with the sources that were given again.

**Fix.** Until the plan has taken effect, every disk that it read must be given, unchanged. If one is lost meanwhile, the operator makes a new plan.

**Test.** `a_plan_that_was_cut_short_is_not_resumed_without_the_disks_that_it_read`, `a_recovery_that_was_cut_short_is_not_resumed_without_the_disks_that_it_read`
