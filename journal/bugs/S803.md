# S803: an operator's second `anchor drop` erased the first

**Status:** fixed

**Found by** [an independent test of level 7's fixes](../results/2027-01-10-second-tests-of-level-7.md), by a model, on the real programs.

**How it showed.** Under the two-person rule, a cold start waited for two stores. One operator dropped both, and then another did, and the cluster still waited. It started if they took turns for each store.

**Cause.** [K211's fix](K211.md) remembered only each operator's last decision.

**Fix.** A replica remembers up to 64 decisions for an hour. An operator's choice of a log still replaces their earlier choice, since a start has only one.

**Test.** `ending_a_starts_wait_needs_two_operators`, which now has both cases.

**Cost.** None.
