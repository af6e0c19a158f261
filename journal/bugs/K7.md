# K7: a restored ledger opens without a store's payments

**Status:** fixed

**Found by** a review of cold starts, by a model, and shown on real processes by an independent test.

**How it showed.** The only replicas that named a store started after `mendlog open`. The ledger paid without what it held.

**Cause.** Only `open` compared a restored ledger with its stores.

**Fix.** A running cluster compares every store whose present URL and ID have not been checked since its cold start, and halts if one contradicts the log. That includes the earlier incarnations, until the store has a `compared` object. The loss checker says which of their entries were given up. The cold start that follows waits for the replica that found the entries.

**Test.** `a_store_that_a_recovery_never_heard_of_halts_the_cluster_that_is_given_it`, and `store_states`.

**Cost.** The ledger pays until one of those replicas starts, since nothing else knows of the store.
