# W57: payments that reach a store after `open` never halt a cold start

**Status:** fixed

**Found by** an independent test of the checks of stores and of plans, by a model.

**How it showed.** A ledger was restored from a lagging mirror, and opened. The mirror then gained 20 payments of the old incarnation. After a power cut the cluster paid on without them.

**Cause.** The `compared` object said that the earlier incarnations had been compared, but not what they had held.

**Fix.** Its key holds a digest of the objects with which their logs end. If one grows, no such object exists, and the comparison runs again.

**Test.** `payments_that_reach_a_store_after_a_restore_has_opened_halt_the_next_cold_start`

**Cost.** Each cold start lists the last epoch of each earlier incarnation. A running cluster notices only at its next cold start, or through `archive verify`.
