# H15: a restore takes a copy of a store for the store

**Status:** fixed

**How it showed.** A restore was given a backup of the store. It did not list the real one or mark it superseded, so the old cluster started again, and both paid. The new one lacked 20 archived payments.
The steps are under fault 3 of [the third review](../results/2027-01-08-third-review-of-the-planner.md).

**Cause.** `Pool::unread_stores` matches a store by its ID, which a copy shares.

**Fix.** A store counts as read only if both its URL and its ID match. See [the census](../census.md).

**Test.** `a_plan_from_a_copy_of_a_store_lists_the_real_one`
