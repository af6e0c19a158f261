# M8: `archive verify` passes a store that has lost all of a restored log

**Status:** fixed

**Found by** an independent test of disaster recovery, by a model.

**How it showed.** A store had lost every log object since a restore, and was called intact.

**Cause.** The check expected only what listings and epoch markers showed.

**Fix.** It also expects the log to reach the head in the store's own copy of the plan. A recovery in place uploads nothing, so there such a store looks like one that lags.

**Test.** `a_store_that_has_lost_all_of_a_restored_log_is_damaged`.

**Cost.** Two small reads.
