# S144: the simulated operator overlooks an anchor whose last record was garbled

**Status:** fixed

**Found by** seeds 3532480449000018 (one replica) and 1492492220000092 on 90efc7df, and 1000000062000044 on 698d92cb.

**How it showed.** A start waited for good, or a restore was refused, because an anchor had a damaged last record. Both are right, and nothing was lost.

**Cause.** A mistake in the simulator. A put was garbled, and its writer ended before it could write the next object. The operator acted only on buckets that were misbehaving at that moment, and this one had since been healed.

**Fix.** The operator now counts such a bucket as faulty. The runbook has the step that it lacked.

**Test.** `a_sole_anchor_whose_last_record_is_damaged_takes_a_recovery_that_declares_it_gone` follows that step. In the random runs the operator still removes a garbled record, in place of a recovery, when the anchor cannot be dropped.
