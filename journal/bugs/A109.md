# A109: a refused raise comes back, and stops the replicas that went back a release

**Status:** fixed

**How it showed.** In the review of [A103](A103.md), with no bad disk and no copy. A primary logged a raise alone and crashed. A later view, which stayed idle, refused the retry,
so the operator took two replicas back a release. The other four then made a cold start, and committed the raise. The two stopped, and the ledger could not go back. `recover` kept the raise too.

**Cause.** A103's fix keeps a lone tail. It left out a raise only if a voter offered too low a level.

**Fix.** A lone tail is never kept if it has a raise. `recover` keeps none if a disk of an earlier view requires a higher level than those of the best log's view.
A raise that was acknowledged is kept by its record, like a view's first payment ([A105](A105.md)).

**Test.** `rule_18_a_refused_raise_does_not_come_back_while_the_replicas_that_went_back_are_down`, `a_recovery_does_not_bring_back_a_refused_raise`.
Since A105, `rule_18_a_dropped_raise_does_not_come_back_to_stop_a_replica_that_has_gone_back` had passed without its rule. It now makes a payment before the raise.

**Cost.** A tail with a raise has only the record of [A53](A53.md) to protect it from a copy's later view.

**Review.** It held for every four or more replicas that start, with each as the candidate, and with a lost superblock. In `recover` it left [A189](A189.md).
