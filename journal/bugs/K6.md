# K6: a store that is added after a recovery has payments that stay lost

**Status:** fixed

**Found by** a review of cold starts, by a model, and shown on real processes by an independent test.

**How it showed.** As for [K5](K5.md), but the store was added by a rolling restart, with no waiver.

**Cause.** Earlier incarnations were compared only at a cold start, and only if the store did not list this one yet. Any probe made it list this one.

**Fix.** A running cluster compares every store whose present URL and ID have not been checked since its cold start, and halts if one contradicts the log. That includes the earlier incarnations, until the store has a `compared` object. The loss checker says which of their entries were given up.

**Test.** `a_store_that_a_recovery_never_heard_of_halts_the_cluster_that_is_given_it`, and `store_states`.

**Cost.** See [checked stores](../checked-stores.md).
