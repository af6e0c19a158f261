# S109: the runbook promises the replacement of a serving member of three

**Status:** fixed

**Found by** an independent test of the runbooks, by a model.

**How it showed.** With three seats serving and a whole standby, `member replace --force` was refused, although the runbook said that three seats need only that flag.

**Fix.** `--force` now allows it. Only two voters are left meanwhile, and a cold start takes three. But that was just as true after stopping the member, which the refusal made the operator do.

**Test.** `a_serving_member_of_three_is_replaced_if_that_is_forced`
