# H13: a restore that joins two sites ignores the other's recovery in place

**Status:** fixed

**How it showed.** One site restored, and the other recovered in place and took 20 payments that reached no store. A plan that kept the first site's log listed nothing, and passed with `--yes`.
The steps are under fault 1 of [the third review](../results/2027-01-08-third-review-of-the-planner.md).

**Cause.** The planner looked for a second cluster among the logs in its sources, and a recovery uploads no block.

**Fix.** Every incarnation that a source names is listed and fenced. See [the census](../census.md).

**Test.** `a_recovery_at_another_site_is_listed_although_it_uploaded_nothing`
