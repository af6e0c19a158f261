# M13: a waived store at a new URL never halts the cluster

**Status:** fixed

**Found by** an independent review of the design, by a model.

**How it showed.** A waived store got a new URL in a rolling restart, and returned with 20 payments. The cluster went on without them.

**Cause.** A debt whose URL was not in the settings was dropped.

**Fix.** A running cluster compares every store whose present URL and ID have not been checked since its cold start, and halts if one contradicts the log.

**Test.** `a_waived_store_halts_the_cluster_when_it_returns_at_a_new_url` (deleted in 6a218109).

**Cost.** See [checked stores](../checked-stores.md).
