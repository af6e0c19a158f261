# K5: a waived store returns after a recovery, and its payments stay lost

**Status:** fixed

**Found by** a review of cold starts, by a model, and shown on real processes by an independent test.

**How it showed.** A recovery did not read a store, which was waived at the first start. It returned with 20 payments, and nothing halted.

**Cause.** Earlier incarnations were compared only at a cold start, and only if the store did not list this one yet. Any probe made it list this one.

**Fix.** A running cluster compares every store whose present URL and ID have not been checked since its cold start, and halts if one contradicts the log. That includes the earlier incarnations, until the store has a `compared` object. The loss checker says which of their entries were given up.

**Test.** `a_store_that_a_recovery_never_heard_of_halts_the_cluster_that_is_given_it`, and `store_states`.

**Cost.** See [checked stores](../checked-stores.md).
