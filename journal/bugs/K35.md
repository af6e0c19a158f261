# K35: a store that fills gets a hole, and is called damaged

**Status:** fixed

**Found by** the project's own list of limitations, and shown on real processes by an independent test of the known bugs, by a model.

**How it showed.** Both stores filled under load, and `archive verify` reported a hole near the end of each log.

**Cause.** Three objects were in flight, and a small later one fitted where a large one did not.

**Fix.** An object is not begun behind a larger one, or behind any until this replica's last upload has succeeded. Treating a late hole as lag was rejected, since it looks exactly like a lost object.

**Test.** `a_store_that_refuses_a_large_object_is_not_given_the_small_one_after_it`.

**Cost.** The last short object of a burst waits for one more upload. Two objects of one size could still race for the last room, until [W103](W103.md) replaced this fix.
