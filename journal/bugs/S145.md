# S145: a start offers to drop the only store that the log records, and then waits on

**Status:** fixed

**Found by** seeds 3080814880000065 on 90efc7df, and 1000000062001043 (three replicas) just before f9247e61.

**How it showed.** A second store had become an anchor, and the log had yet to record it. The first was emptied, and the cluster started. The status asked for `anchor drop`, the primary took it, and the start went on waiting. Nothing was lost.

**Cause.** The gate wants a store that the log records among the anchors, since any other may be one that the ledger has left. The rule for a drop asked only that some store be kept.

**Fix.** Such a drop is neither offered nor taken, and the runbook names the recovery that is needed. The random runs already spared whatever only a plan could do without, and now spare this store too.

**Test.** `the_only_store_that_the_log_records_is_not_dropped_and_a_recovery_does_without_it`
