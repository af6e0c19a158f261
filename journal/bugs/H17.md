# H17: a plan can show the wrong "from incarnation"

**Status:** fixed

**How it showed.** A recovered cluster took 20 payments and uploaded nothing. A restore that cut off the last 10 said "from incarnation 0". An undo with that number gave up all 20, and listed them.
The steps are under fault 5 of [the third review](../results/2027-01-08-third-review-of-the-planner.md).

**Cause.** The command prints `Plan::parent`, which owns the base checkpoint, and not the incarnation whose log is kept.

**Fix.** The plan prints the incarnation whose log it keeps.

**Test.** `a_plan_names_the_incarnation_whose_log_it_keeps`
